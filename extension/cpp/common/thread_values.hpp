// Thread-local objects that stay usable in exit handlers, which run after the thread-local destructors.
#pragma once

#include <cstddef>
#include <new>

namespace pailfs {

// Returns this thread's instance of `T` for `Tag`. The thread's exit replaces it with an empty one, which is never
// destroyed.
template <class T, class Tag>
T &GetThreadValue() {
	alignas(T) thread_local std::byte storage[sizeof(T)];
	thread_local T *value = nullptr;
	struct ResetGuard {
		~ResetGuard() {
			value->~T();
			value = new (storage) T();
		}
	};
	if (!value) {
		value = new (storage) T();
		thread_local ResetGuard guard;
	}
	return *value;
}

} // namespace pailfs
