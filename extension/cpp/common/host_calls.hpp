// Redirects the calls that the host's DuckDB library makes to its exported or imported functions, where DuckDB has no
// hook.
#pragma once

#include "common.hpp"

namespace pailfs {

struct CallRedirection {
	const char *symbol_name;
	void *replacement;
	// Receives the address of the host's function. Null for a function that the host imports.
	atomic<void *> *original;
};

// Writes each replacement, in order, to the global offset table of the library that has created `instance`. That
// affects all its instances. Writes none if the library calls one of the functions directly, as a static link does.
void RedirectHostCalls(DatabaseInstance &instance, const vector<CallRedirection> &redirections);

// Whether `address` is in an exported function whose symbol starts with `symbol_prefix`.
bool IsAddressInFunction(void *address, const char *symbol_prefix);

// Whether such a function is among this thread's innermost callers.
bool IsInsideFunction(const char *symbol_prefix);

} // namespace pailfs
