// What every source file of the extension uses.
#pragma once

#include "duckdb/common/error_data.hpp"
#include "duckdb/common/exception.hpp"
#include "duckdb/main/attached_database.hpp"
#include "duckdb/main/client_context.hpp"
#include "duckdb/main/database.hpp"
#include "pailfs-extension/src/bridge.rs.h"

namespace pailfs {

using namespace duckdb; // NOLINT(google-global-names-in-headers,google-build-using-namespace)

// Runs a call of the Rust library, whose errors DuckDB would report as "Invalid Error".
template <class FUNCTION>
auto CallRust(FUNCTION function) -> decltype(function()) {
	try {
		return function();
	} catch (rust::Error &error) {
		throw IOException(string(error.what()));
	}
}

// Throws an error in the format of the Rust library, from which the Python package reads `kind`.
template <class... ARGUMENTS>
[[noreturn]] void ThrowError(ErrorKind kind, const string &format, const ARGUMENTS &...arguments) {
	throw IOException(string(format_error(kind, rust::String::lossy(StringUtil::Format(format, arguments...)))));
}

} // namespace pailfs
