// The syntax trees of a text, which also serve the texts that differ from it only in their replaceable literals.
//
// A **replaceable literal** is an integer or a string without an escape, possibly in casts, that a WHERE clause
// compares with a column or that a SET VARIABLE assigns. Only its ASCII digits may differ, and in a string its ASCII
// letters too. So both texts have the same tokens at the same offsets, which error messages show.
#pragma once

#include "common.hpp"
#include "duckdb/parser/sql_statement.hpp"

namespace pailfs {

using Statements = vector<unique_ptr<SQLStatement>>;

class ParsedScript {
public:
	// `parse_text` returns no statement for a text that does not qualify.
	ParsedScript(string text, const std::function<Statements(const string &)> &parse_text);

	bool HasStatements() const {
		return !statements.empty();
	}
	// Whether `other_text` differs from the parsed one at most in replaceable literals.
	bool MatchesText(const string &other_text) const;
	// Returns what the parser would for `other_text`, which must match.
	Statements CopyStatements(const string &other_text) const;

private:
	// Returns a matching text in which each replaceable literal differs.
	string ChangeLiterals() const;

	enum class ByteKind : uint8_t { FIXED, INTEGER, STRING };

	string text;
	Statements statements;
	// Where each statement's own text starts in `text`.
	vector<idx_t> statement_offsets;
	// For each byte of `text`, the kind of replaceable literal that it belongs to.
	vector<ByteKind> byte_kinds;
};

} // namespace pailfs
