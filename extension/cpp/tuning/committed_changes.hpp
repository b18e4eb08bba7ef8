// Lists what a writer's commit changes, for the summaries of its checkpoints. See `pailfs_duckdb::changes`.
#pragma once

#include "tuning/changed_definitions.hpp"

namespace pailfs {

class CommittedChanges {
public:
	// To be called before the commit of `transaction`, whose tables must have no newer version. A failure only makes
	// the changes incomplete.
	explicit CommittedChanges(DuckTransaction &transaction) noexcept;

	// To be called after a successful commit, under its permit.
	void RecordCommit(const Writer &writer) noexcept;

private:
	rust::Vec<rust::String> names;
	bool has_definition_change = false;
	bool is_incomplete = true;
};

} // namespace pailfs
