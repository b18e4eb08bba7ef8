// Widens the statistics from which DuckDB derives the bounds of a function of the local time.
//
// It takes `date_trunc`, `date_diff`, `date_sub` and `time_bucket` for monotonic, although the local time decreases at
// the end of daylight saving time. A filter then misses rows, or fails with an internal error. The functions do keep
// the order of two times that are further apart than any two UTC offsets.
//
// Reproduction: journal/duckdb-faults/local_time_is_not_monotonic.py
#pragma once

#include "common.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"

namespace pailfs {

// Exceeds the difference of any two UTC offsets.
constexpr int64_t MAX_OFFSET_CHANGE_DAYS = 2;

// Returns false for an infinite timestamp, and for one near the limits of its representation.
inline bool CanAddMargin(int64_t timestamp) {
	return timestamp > INT64_MIN / 2 && timestamp < INT64_MAX / 2;
}

bool HasTimeZone(const LogicalType &type);

bool HasUtcTimeZone(ClientContext &context);

// Passes `time` through an identity function that has wider statistics.
void AddWidenedBounds(ClientContext &context, unique_ptr<Expression> &time);

// If `call` is a function of the local time, applies AddWidenedBounds to its timestamps.
void WidenLocalTimeBounds(ClientContext &context, BoundFunctionExpression &call);

// Returns the argument of that identity function, or `expression` if it is no call of it.
Expression &SkipWidenedBounds(Expression &expression);

// Registers that identity function. A copied plan finds it by its name.
void RegisterLocalTimeFunction(DatabaseInstance &instance);

} // namespace pailfs
