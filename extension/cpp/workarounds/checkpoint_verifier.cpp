#include "workarounds/checkpoint_verifier.hpp"

#include "adapter/replica_pool.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/execution/index/unbound_index.hpp"
#include "duckdb/parser/expression/columnref_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table/index_entry.hpp"
#include "workarounds/replay_manager.hpp"

namespace pailfs {
namespace {

// Returns the names of the indexes that `database` could not bind because their table lacks one of their columns.
std::set<string> ListIndexesOnMissingColumns(AttachedDatabase &database) {
	std::set<string> names;
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		for (auto entry : table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
			if (entry->GetBindState() != IndexBindState::UNBOUND) {
				continue;
			}
			auto index = entry->GetReadHandle<UnboundIndex>();
			auto check_column = [&](const ColumnRefExpression &column) {
				// The other parts are qualifiers or fields.
				auto &parts = column.ColumnNames();
				if (std::none_of(parts.begin(), parts.end(), [&](auto &part) { return table.ColumnExists(part); })) {
					names.insert(table.schema.name.GetIdentifierName() + "." +
					             index->GetIndexName().GetIdentifierName());
				}
			};
			for (auto &expression : index->GetParsedExpressions()) {
				ParsedExpressionIterator::VisitExpression<ColumnRefExpression>(*expression, check_column);
			}
		}
	}
	return names;
}

class CheckpointVerifier : public ReplicaPool {
public:
	CheckpointVerifier(AttachedDatabase &database, const AttachOptions &options)
	    : ReplicaPool(database.GetDatabase(), database.GetName(), options.options, true), verified_database(database) {
	}

	uint64_t OpenReplica(uint64_t id, rust::Box<Directory> files) const override {
		// The instance's destructor starts with the last checkpoint, and a connection needs `shared_from_this`. This
		// pointer owns nothing. It makes that call work again, and has no effect on an instance that has an owner.
		shared_ptr<DatabaseInstance> instance(&verified_database.GetDatabase(), [](DatabaseInstance *) {});
		auto replayed_bytes = ReplicaPool::OpenReplica(id, std::move(files));
		auto invalid_indexes = ListIndexesOnMissingColumns(*GetReplica(id).database);
		CloseReplica(id);
		for (auto &name : invalid_indexes) {
			// The writer has bound each index that it has created. One that the volume already had must not end it.
			if (ListIndexesOnMissingColumns(verified_database).count(name) == 0) {
				throw std::runtime_error("index " + name + " names a column that its table does not have");
			}
		}
		return replayed_bytes;
	}

private:
	AttachedDatabase &verified_database;
};

} // namespace

std::shared_ptr<ReplicaHost> CreateCheckpointVerifier(AttachedDatabase &database, const AttachOptions &options) {
	return std::make_shared<CheckpointVerifier>(database, options);
}

} // namespace pailfs
