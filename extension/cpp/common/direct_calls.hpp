// Redirects call instructions that use no slot of a global offset table.
#pragma once

#include <cstdint>
#include <vector>

namespace pailfs {

struct DirectCallRedirection {
	uintptr_t function;
	uintptr_t replacement;
};

// Redirects the calls in the code from `start` to `end` atomically. Redirects none if one function has no call there,
// if the process may not create executable memory, or on another architecture than x86-64.
void RedirectDirectCalls(uintptr_t start, uintptr_t end, const std::vector<DirectCallRedirection> &redirections);

} // namespace pailfs
