#include "tuning/replayed_indexes.hpp"

#include "common/tables.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// The size of an entry among sparse BIGINT keys.
constexpr idx_t INDEX_ENTRY_BYTES = 64;

idx_t EstimateEntryBytes(DataTable &table, idx_t row_count) {
	return row_count * table.GetDataTableInfo()->GetIndexes().Count() * INDEX_ENTRY_BYTES;
}

} // namespace

idx_t EstimateBulkIndexBytes(DuckTransaction &transaction) {
	idx_t bytes = 0;
	for (auto &rows : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
		if (rows->IsBulkAppend()) {
			// `append_indexes` has the size of long keys, but only for the unique indexes.
			bytes += MaxValue(EstimateEntryBytes(rows->table_ref, rows->GetCollection().GetTotalRows()),
			                  rows->append_indexes.GetInMemorySize());
		}
	}
	return bytes;
}

idx_t EstimateLoggedIndexBytes(DuckTransaction &transaction) {
	idx_t bytes = 0;
	for (auto &rows : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
		if (!rows->IsBulkAppend()) {
			bytes += EstimateEntryBytes(rows->table_ref, rows->GetCollection().GetTotalRows());
		}
	}
	return bytes;
}

idx_t EstimateIndexBytes(AttachedDatabase &database) {
	idx_t bytes = 0;
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		bytes += EstimateEntryBytes(table.GetStorage(), table.GetStorage().GetTotalRows());
	}
	return bytes;
}

} // namespace pailfs
