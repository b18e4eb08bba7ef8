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
// affects all its instances. If a shared library calls the functions directly, as after a link with `-Bsymbolic`, only
// the calls of its ADBC driver are redirected. Redirects none if a function has no such call, as in a static link.
void RedirectHostCalls(DatabaseInstance &instance, const vector<CallRedirection> &redirections);

// Whether `address` is in an exported function whose symbol starts with `symbol_prefix`.
bool IsAddressInFunction(void *address, const char *symbol_prefix);

// Whether such a function is among this thread's innermost callers.
bool IsInsideFunction(const char *symbol_prefix);

// Whether `vtable`, which can be any value, is the virtual table of a class that has the name of `type`.
bool IsVirtualTableOf(uintptr_t vtable, const std::type_info &type);

} // namespace pailfs
