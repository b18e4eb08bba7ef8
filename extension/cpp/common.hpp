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

} // namespace pailfs

// Defines `Get<NAME>(object)`, which returns a private member. An explicit instantiation is exempt from access checks.
// The extension loads only into the release whose headers it was compiled with, so the layout is fixed.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define PAILFS_EXPOSE_MEMBER(NAME, CLASS, MEMBER, ...)                                                                 \
	namespace {                                                                                                        \
	__VA_ARGS__ &Get##NAME(CLASS &object);                                                                             \
	template <__VA_ARGS__ CLASS::*POINTER>                                                                             \
	struct NAME##Access {                                                                                              \
		friend __VA_ARGS__ &Get##NAME(CLASS &object) {                                                                 \
			return object.*POINTER;                                                                                    \
		}                                                                                                              \
	};                                                                                                                 \
	template struct NAME##Access<&CLASS::MEMBER>;                                                                      \
	}
// NOLINTEND(bugprone-macro-parentheses)
