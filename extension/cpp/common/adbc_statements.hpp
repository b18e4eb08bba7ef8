// Access to the statements of a connection of DuckDB's ADBC driver.
#pragma once

#include "common.hpp"
#include "duckdb/common/adbc/adbc.hpp"
#include "duckdb/main/capi/capi_internal.hpp"
#include "private_members.hpp"

namespace pailfs {

inline void ScanStatements(DuckDBAdbcConnectionWrapper &connection,
                           const std::function<void(AdbcStatementLayout &)> &callback) {
	lock_guard<mutex> guard(GetAdbcStatementLock(connection));
	for (auto wrapper : GetAdbcStatements(connection)) {
		callback(*reinterpret_cast<AdbcStatementLayout *>(wrapper));
	}
}

inline ClientContext &GetAdbcContext(DuckDBAdbcConnectionWrapper &connection) {
	return *reinterpret_cast<Connection *>(connection.connection)->context;
}

} // namespace pailfs
