#include "workarounds/replay_manager.hpp"

#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_search_path.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/main/client_data.hpp"
#include "duckdb/main/connection.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

thread_local AttachedDatabase *replayed_database = nullptr;

// An index that needs an absent extension or function stays unbound, as it does in stock DuckDB.
void BindTableIndexes(ClientContext &context, DataTable &table) {
	try {
		table.GetDataTableInfo()->BindIndexes(context, string("ART"));
	} catch (std::exception &exception) {
		auto type = ErrorData(exception).Type();
		if (type != ExceptionType::BINDER && type != ExceptionType::CATALOG && type != ExceptionType::AUTOLOAD) {
			throw;
		}
	}
	if (table.GetDataTableInfo()->GetIndexes().HasUnbound()) {
		table.GetRowGroupCollection()->SetRowGroupAppendMode(RowGroupAppendMode::REQUIRE_NEW);
	}
}

} // namespace

vector<reference<DuckTableEntry>> ListCommittedTables(AttachedDatabase &database) {
	vector<reference<DuckTableEntry>> tables;
	database.GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		schema.Scan(CatalogType::TABLE_ENTRY, [&](CatalogEntry &entry) {
			if (entry.type == CatalogType::TABLE_ENTRY) {
				tables.push_back(entry.Cast<DuckTableEntry>());
			}
		});
	});
	return tables;
}

optional_ptr<AttachedDatabase> ReplayManager::GetReplayedDatabase() {
	return replayed_database;
}

void ReplayManager::ClearReplay() {
	replayed_database = nullptr;
}

bool ReplayManager::IsReplaying() const {
	return replayed_database == &db;
}

void ReplayManager::BeginReplay() {
	replayed_database = &db;
	// With a storage format before 2.0, only this keeps replayed rows out of an indexed table's last row group.
	vacuum_threshold = std::exchange(GetVacuumThreshold(db), idx_t(NumericLimits<int64_t>::Maximum()));
}

void ReplayManager::FinishReplay() {
	BindIndexes();
	GetVacuumThreshold(db) = vacuum_threshold;
	ClearReplay();
}

void ReplayManager::BindIndexes() {
	if (!std::exchange(has_unbound_indexes, false)) {
		return;
	}
	auto connection = Connection::CreateInternal(db.GetDatabase());
	auto &context = *connection.context;
	// After an exception the database is discarded, so the flag need not be reset.
	is_binding = true;
	context.transaction.BeginTransaction();
	MetaTransaction::Get(context).GetTransaction(db);
	for (auto &table : ListCommittedTables(db)) {
		BindTableIndexes(context, table.get().GetStorage());
	}
	context.transaction.Rollback(nullptr);
	is_binding = false;
}

void ReplayManager::ReleaseSnapshot(Transaction &transaction) {
	lock_guard<mutex> guard(GetTransactionLock(*this));
	transaction.Cast<DuckTransaction>().view.visibility_bound = VisibilityBound::AllCommitted();
}

Transaction &ReplayManager::StartTransaction(ClientContext &context) {
	if (IsReplaying()) {
		// A replay binds the names of types and macros again, and would search only the host's default database.
		CatalogSearchEntry entry(db.GetName(), Identifier(DEFAULT_SCHEMA));
		ClientData::Get(context).catalog_search_path->Set({entry}, CatalogSetPathType::SET_DIRECTLY);
	}
	if (IsReplaying() && !is_binding) {
		auto outer_context = std::exchange(replay_context, context.shared_from_this()).lock();
		if (outer_context && outer_context.get() != &context && outer_context->transaction.HasActiveTransaction()) {
			outer_context->transaction.Rollback(nullptr);
		}
		BindIndexes();
	}
	return DuckTransactionManager::StartTransaction(context);
}

ErrorData ReplayManager::CommitTransaction(ClientContext &context, Transaction &transaction) {
	auto &duck_transaction = transaction.Cast<DuckTransaction>();
	if (IsReplaying() && duck_transaction.GetUndoProperties().has_catalog_changes) {
		has_unbound_indexes = true;
		auto changes = InspectCatalogChanges(duck_transaction);
		if (changes.risk > replayed_changes.risk) {
			replayed_changes = std::move(changes);
		}
	}
	return DuckTransactionManager::CommitTransaction(context, transaction);
}

} // namespace pailfs
