// Chooses the name of an attachment, and checks that it is free. DuckDB checks that only after a writer has fenced.
#pragma once

#include "common.hpp"

namespace pailfs {

class AttachmentName : public DatabaseNameCheck {
public:
	// Names `database` after the volume, unless the statement has an alias.
	AttachmentName(ClientContext &context, AttachedDatabase &database, const AttachInfo &info, const Options &parsed);

	// Throws DuckDB's error if the current name is in use.
	void CheckNameIsFree() const;
	// Does the same, after it has named a database with `main_database=true` after `file_name`.
	void ApplyFileName(rust::Str file_name) const;
	// Calls ApplyFileName for Rust.
	void CheckDatabaseName(rust::Str file_name) const override;

private:
	ClientContext &context;
	AttachedDatabase &database;
	const bool may_replace;
	const bool is_named_after_file;
};

} // namespace pailfs
