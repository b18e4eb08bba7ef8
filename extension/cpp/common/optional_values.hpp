// Checked access to an optional value that an earlier step has set.
#pragma once

#include "duckdb/common/exception.hpp"

namespace pailfs {

// Returns the value of `optional`. Its absence is a bug.
template <class OPTIONAL>
auto &GetPresentValue(OPTIONAL &optional) {
	if (!optional) {
		throw duckdb::InternalException("pailfs: a required optional value is absent");
	}
	return *optional;
}

} // namespace pailfs
