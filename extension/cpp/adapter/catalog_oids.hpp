// Gives an object the same oid in all replicas of a reader. DuckDB numbers the entries of each replica anew, and a
// client that looks a table up by an oid from an earlier transaction would find nothing.
#pragma once

#include "common.hpp"

namespace pailfs {

// Identifies an object by its kind and its qualified name. Indexes, macros and triggers keep DuckDB's oids: an index's
// oid links it to its storage, and EXPORT DATABASE orders macros by theirs.
class CatalogOids {
public:
	// Requires that no transaction can reach `replica`.
	void AssignOids(AttachedDatabase &replica);

private:
	unordered_map<string, idx_t> oids;
};

} // namespace pailfs
