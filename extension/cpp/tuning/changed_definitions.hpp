// Names the tables and views whose definitions transactions change.
#pragma once

#include "common.hpp"

#include <set>

namespace duckdb {
class DuckTransaction;
}

namespace pailfs {

struct ChangedDefinitions {
	// To be called before the commit of `transaction`.
	void AddTransaction(DuckTransaction &transaction);

	// Has both names of a renamed table or view, and the table of an index.
	std::set<string> names;
	// Whether a catalog entry of any type has changed.
	bool has_change = false;
	// Whether `names` can lack a name.
	bool is_incomplete = false;
};

// Returns the name of the table or view that `entry` is or indexes, with its schemas, or an empty string.
string FindTableName(CatalogEntry &entry);

// Returns the names of the committed tables and views.
rust::Vec<rust::String> ListTablesAndViews(AttachedDatabase &database);

} // namespace pailfs
