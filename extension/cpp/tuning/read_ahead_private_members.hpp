// The private members of DuckDB that tuning/read_ahead.cpp uses. See private_members.hpp.
#pragma once

#include "duckdb/parallel/scan_read_ahead.hpp"
#include "private_members.hpp"

#include <cstring>

namespace pailfs {

// These two are written.
PAILFS_EXPOSE_MEMBER(LoadExecutor, ScanReadAhead, executor, shared_ptr<TaskExecutor>)
PAILFS_EXPOSE_MEMBER(TaskContext, TaskExecutor, context, optional_ptr<ClientContext>)
PAILFS_EXPOSE_MEMBER(TaskToken, TaskExecutor, token, unique_ptr<ProducerToken>)

// Returns null for an index scan, and for a scan without read-ahead. In DuckTableScanState, which no header declares,
// `read_ahead` follows `state`.
static inline optional_ptr<ScanReadAhead> FindReadAhead(GlobalTableFunctionState &stock_state) {
	if (std::strcmp(typeid(stock_state).name(), "N6duckdb18DuckTableScanStateE") != 0) {
		return nullptr;
	}
	return reinterpret_cast<unique_ptr<ScanReadAhead> *>(&GetParallelScanState(stock_state) + 1)->get();
}

} // namespace pailfs
