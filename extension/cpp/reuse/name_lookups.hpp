// Decides whether a statement's text has the meaning that it had when it was last bound.
//
// A value may be reused by the text if all of these hold:
// - its key has the text, the settings and TryWriteNameScope, and WriteVariables for `NameLookups::variables`;
// - NameLookups::IsReusable was true after the binding;
// - ResolvedNames::AreUnchanged is true now;
// - the alias names the same volume, and no definition in it has changed. The caller checks that.
#pragma once

#include "reuse/key_writer.hpp"

namespace pailfs {

// Writes the search path, and the version of each catalog in it except the readers. Pins no replica. Returns false if
// one of them can change without notice.
bool TryWriteNameScope(KeyWriter &key, ClientContext &context);

// Writes the values of the variables `names`.
void WriteVariables(KeyWriter &key, ClientContext &context, const vector<string> &names);

// Lets NameLookups see the names that `getvariable` reads.
void ObserveVariableReads(DatabaseInstance &instance);

// The names whose meaning a new function or attachment can change.
struct ResolvedNames {
	bool AreUnchanged(ClientContext &context) const;

	vector<string> functions;
	// The qualifiers that were no database, such as `sales` in `sales.orders`, or `name` in `name.upper()`.
	vector<string> qualifiers;
};

// Sees what a binder looks up, also in views and macros, and for calls that it replaces by their value.
class NameLookups : public std::enable_shared_from_this<NameLookups> {
public:
	// To be called before `binder` binds. Further calls for it return the same object.
	static std::shared_ptr<NameLookups> Observe(Binder &binder);

	// To be called before `query` is bound.
	void AddStatement(ClientContext &context, SelectStatement &query);
	// Whether every function was deterministic, every table belongs to `replica`, and all else to the search path, and
	// whether the transaction knows each database by its current name.
	bool IsReusable(ClientContext &context) const;

	optional_ptr<AttachedDatabase> replica;
	ResolvedNames names;
	// The arguments of `getvariable`. A variable can also stand in for one of the statement's named parameters.
	vector<string> variables;
	// Whether a table name was in no catalog, and so was passed to the client's replacement scans.
	bool has_replacement_scan = false;
	// Set by the caller. A view can read the statement's parameters, as it does variables.
	bool has_parameters = false;

private:
	struct Callback;

	void AddEntry(ClientContext &context, CatalogEntry &entry);
	// `source` is a query or a catalog entry.
	template <class SOURCE>
	void AddFunctionQualifiers(ClientContext &context, SOURCE &source);

	bool are_entries_reusable = true;
};

} // namespace pailfs
