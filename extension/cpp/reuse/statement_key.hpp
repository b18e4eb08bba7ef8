// The key of a query's result, without the variables that it reads and the volume's contents.
#pragma once

#include "reuse/name_lookups.hpp"

#include <optional>

namespace pailfs {

struct StatementKey {
	ReuseKey key;
	// Whether other processes compute the same key for the same meaning.
	bool is_portable;
};

// Returns the query that `statement` runs, or null if it is no SELECT and no relation of SQL text.
optional_ptr<SelectStatement> FindQuery(SQLStatement &statement);

// Covers only the text and the parameters, and so is cheap. It serves to count requests, and never to find a result.
ReuseKey ComputeTextKey(Binder &binder, const SQLStatement &statement);

// Covers the syntax tree, the parameters, the settings and the search path. Returns nothing if one cannot be covered.
std::optional<StatementKey> ComputeStatementKey(Binder &binder, SelectStatement &query);

// Returns `key` with the current values of `variables`.
ReuseKey AddVariables(ClientContext &context, ReuseKey key, const vector<string> &variables);

// Replaces the query of `statement`, for which FindQuery has succeeded, by one that binds without any lookup.
void ReplaceByPlaceholder(ClientContext &context, SQLStatement &statement);

} // namespace pailfs
