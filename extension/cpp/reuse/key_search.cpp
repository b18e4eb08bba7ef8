#include "reuse/key_search.hpp"

#include "duckdb/common/types/vector_cache.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "duckdb/storage/table/scan_state.hpp"

namespace pailfs {
namespace {

// Each key costs one pass over the column.
constexpr idx_t MAX_KEY_COUNT = 4;
constexpr idx_t MIN_ROWS_PER_MATCH = 8;

} // namespace

std::optional<vector<idx_t>> SearchKeys(ClientContext &context, TransactionData transaction, ColumnData &column,
                                        const vector<Value> &keys, idx_t start, idx_t end) {
	if (keys.size() > MAX_KEY_COUNT) {
		return std::nullopt;
	}
	TableScanOptions options;
	ColumnScanState scan(nullptr);
	scan.Initialize(context, column.type, options);
	column.InitializeScanWithOffset(scan, start);
	VectorCache buffers(Allocator::Get(context), column.type);
	Vector values(buffers);
	SelectionVector selection(STANDARD_VECTOR_SIZE);
	vector<idx_t> rows;
	for (auto first_row = start; first_row < end; first_row += STANDARD_VECTOR_SIZE) {
		auto count = MinValue<idx_t>(STANDARD_VECTOR_SIZE, end - first_row);
		values.ResetFromCache(buffers);
		column.Scan(transaction, first_row / STANDARD_VECTOR_SIZE, scan, values, count);
		for (auto &key : keys) {
			auto match_count =
			    VectorOperations::Equals(values, Vector(key, count_t(count)), nullptr, count, &selection, nullptr);
			for (idx_t index = 0; index < match_count; index++) {
				rows.push_back(first_row + selection.get_index(index));
			}
		}
		if (rows.size() * MIN_ROWS_PER_MATCH > first_row + STANDARD_VECTOR_SIZE - start) {
			return std::nullopt;
		}
	}
	if (keys.size() > 1) {
		// A key can repeat.
		std::sort(rows.begin(), rows.end());
		rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
	}
	return rows;
}

} // namespace pailfs
