#include "workarounds/scan_pruning.hpp"

#include "duckdb/storage/table/row_group_reorderer.hpp"

namespace pailfs {

void ClearRowLimit(LogicalGet &scan) {
	if (!scan.row_group_order_options || !scan.row_group_order_options->row_limit.IsValid()) {
		return;
	}
	auto &old = *scan.row_group_order_options;
	scan.SetScanOrder(make_uniq<RowGroupOrderOptions>(old.column_idx, old.order_by, old.order_type, old.null_order,
	                                                  old.column_type, optional_idx(), old.row_group_offset,
	                                                  old.leading_null_group_offset));
}

} // namespace pailfs
