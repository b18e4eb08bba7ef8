// DuckDB's own table scan, whose callbacks the extension wraps.
#pragma once

#include "common.hpp"
#include "duckdb/function/table/table_scan.hpp"

namespace pailfs {

inline const TableFunction &GetStockScan() {
	static const auto function = TableScanFunction::GetFunction();
	return function;
}

} // namespace pailfs
