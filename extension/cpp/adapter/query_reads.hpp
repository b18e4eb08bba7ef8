// Counts the reads of each connection's queries, for `pailfs_last_query_reads`.
#pragma once

#include "common.hpp"
#include "duckdb/function/scalar_function.hpp"

namespace pailfs {

// Counts the reads of the queries of `context` from now on.
void RegisterQueryReads(ClientContext &context);

ScalarFunction CreateQueryReadsFunction();

} // namespace pailfs
