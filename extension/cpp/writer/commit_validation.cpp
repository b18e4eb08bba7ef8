#include "writer/commit_validation.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/dependency/dependency_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/trigger_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "private_members.hpp"
#include "replay/catalog_changes.hpp"
#include "writer/appended_keys.hpp"
#include "writer/foreign_key_checks.hpp"
#include "writer/stored_definitions.hpp"
#include "writer/stored_dependencies.hpp"
#include "writer/writer_manager.hpp"

namespace pailfs {
namespace {

// The id of no transaction. It stands for the commit's id in a dry run, whose entries thus stay invisible to others.
const transaction_t DRY_RUN_ID = NumericLimits<transaction_t>::Maximum() - 2;

[[noreturn]] void ThrowTableConflict(DataTable &table) {
	throw TransactionException("pailfs: conflict: Attempting to modify table %s but another transaction has altered or "
	                           "dropped this table; repeat this transaction",
	                           table.GetTableName());
}

// Visits the changes in the order of a commit. Each check sees the catalog entries that precede it as committed.
class DryRun {
public:
	explicit DryRun(DuckTransaction &transaction)
	    : transaction(transaction), catalog(transaction.manager.GetDB().GetCatalog()) {
	}
	DryRun(const DryRun &) = delete;
	~DryRun() {
		for (CatalogEntry &entry : visited_entries) {
			entry.timestamp = transaction.GetTransactionId();
		}
	}

	void CheckUndoEntry(UndoFlags type, data_ptr_t payload) {
		if (type == UndoFlags::UPDATE_TUPLE) {
			CheckRowChange(*reinterpret_cast<UpdateInfo *>(payload)->table);
		} else if (type == UndoFlags::DELETE_TUPLE) {
			CheckRowChange(*reinterpret_cast<DeleteInfo *>(payload)->table);
		} else if (type == UndoFlags::CATALOG_ENTRY) {
			auto &old_entry = *Load<CatalogEntry *>(payload);
			CheckCatalogChange(old_entry, old_entry.Parent());
			visited_entries.push_back(old_entry.Parent());
			old_entry.Parent().timestamp = DRY_RUN_ID;
		}
	}

	void CheckRowChange(DuckTableEntry &table) {
		CheckTableVersion(table);
		if (std::exchange(last_table, &table) == &table) {
			return;
		}
		static_cast<WriterManager &>(transaction.manager).stored_keys.CheckTable(table);
		// DuckDB omits this check, since a trigger creates no version of its table.
		table.ScanTriggers(CreateView(MAX_TRANSACTION_ID), [&](CatalogEntry &trigger) {
			if (!transaction.view.Sees(trigger.timestamp)) {
				throw TransactionException("pailfs: conflict: another transaction has created trigger %s on table %s, "
				                           "which has not run for this one's changes; repeat this transaction",
				                           trigger.name, table.name);
			}
		});
	}

private:
	void CheckTableVersion(DuckTableEntry &table) {
		if (table.HasParent() && table.Parent().timestamp != transaction.GetTransactionId()) {
			ThrowTableConflict(table.GetStorage());
		}
	}

	CatalogTransaction CreateView(transaction_t id, VisibilityBound bound = VisibilityBound::AllCommitted()) {
		return {catalog.GetDatabase(), id, bound};
	}

	void CheckCatalogChange(CatalogEntry &old_entry, CatalogEntry &entry) {
		auto &dependencies = *catalog.GetDependencyManager();
		if (entry.type == CatalogType::TABLE_ENTRY && old_entry.type == CatalogType::TABLE_ENTRY) {
			auto &old_storage = old_entry.Cast<DuckTableEntry>().GetStorage();
			if (&old_storage != &entry.Cast<DuckTableEntry>().GetStorage() && old_storage.IsMainTable()) {
				ThrowTableConflict(old_storage);
			}
		} else if (entry.type == CatalogType::DEPENDENCY_ENTRY) {
			if (auto &dependency = entry.Cast<DependencyEntry>(); dependency.Side() == DependencyEntryType::SUBJECT) {
				(dependencies.*GetSubjectCheck())(CreateView(DRY_RUN_ID), dependency);
			}
		} else if (entry.type == CatalogType::DELETED_ENTRY && old_entry.set) {
			(dependencies.*GetDependencyCheck())(CreateView(MAX_TRANSACTION_ID), transaction.view.visibility_bound,
			                                     old_entry);
		} else if (entry.type == CatalogType::TRIGGER_ENTRY && old_entry.type != CatalogType::TRIGGER_ENTRY) {
			CheckNewTrigger(entry.Cast<TriggerCatalogEntry>());
		}
	}

	// A trigger on columns conflicts with another transaction's version of its table.
	void CheckNewTrigger(TriggerCatalogEntry &trigger) {
		auto table = trigger.schema.GetEntry(CreateView(DRY_RUN_ID, transaction.view.visibility_bound),
		                                     CatalogType::TABLE_ENTRY, trigger.base_table->Table());
		if (!trigger.columns.empty() && table && table->type == CatalogType::TABLE_ENTRY) {
			CheckTableVersion(table->Cast<DuckTableEntry>());
		}
	}

	DuckTransaction &transaction;
	Catalog &catalog;
	DuckTableEntry *last_table = nullptr;
	vector<reference<CatalogEntry>> visited_entries;
};

void CheckVersions(DuckTransaction &transaction) {
	DryRun run(transaction);
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) { run.CheckUndoEntry(type, payload); });
	for (auto &rows : ListAppends(transaction)) {
		run.CheckRowChange(*rows->table_entry);
		if (!rows->table_ref.get().IsMainTable()) {
			ThrowTableConflict(rows->table_ref);
		}
	}
}

} // namespace

void ValidateCommit(DuckTransaction &transaction) {
	auto has_catalog_changes = transaction.catalog_version >= TRANSACTION_ID_START;
	CheckCatalogConflicts(transaction, has_catalog_changes);
	CheckVersions(transaction);
	if (has_catalog_changes) {
		CheckDependencyCycles(transaction);
		CheckStoredDefinitions(transaction);
	}
	CheckForeignKeys(transaction);
	for (auto &rows : ListAppends(transaction)) {
		CheckAppendedKeys(transaction, *rows);
		static_cast<WriterManager &>(transaction.manager).collated_keys.CheckAppendedRows(transaction, *rows);
	}
}

} // namespace pailfs
