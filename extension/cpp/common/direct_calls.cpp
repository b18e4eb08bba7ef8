#include "common/direct_calls.hpp"

#include <array>
#include <cstring>
#include <map>
#include <sys/mman.h>
#include <unistd.h>

// NOLINTBEGIN(performance-no-int-to-ptr)
namespace pailfs {
namespace {

#ifdef __x86_64__
constexpr bool IS_SUPPORTED = true;
#else
constexpr bool IS_SUPPORTED = false;
#endif

// Each of these is followed by a 32-bit displacement from the end of its instruction.
constexpr uint8_t CALL_OPCODE = 0xE8, JUMP_OPCODE = 0xE9;
constexpr uintptr_t CALL_BYTES = 5;
// `jmp *0(%rip)`, which is followed by its 64-bit target.
constexpr std::array<uint8_t, 6> ABSOLUTE_JUMP = {0xFF, 0x25, 0, 0, 0, 0};
constexpr uintptr_t TRAMPOLINE_BYTES = 16;
constexpr uintptr_t MAX_TRAMPOLINE_DISTANCE = 1 << 30;
constexpr uintptr_t ADDRESS_HINT_STEP = 1 << 20;

bool IsCallOf(uintptr_t address, uintptr_t function) {
	auto code = reinterpret_cast<const uint8_t *>(address);
	int32_t displacement = 0;
	memcpy(&displacement, code + 1, sizeof(displacement));
	return (*code == CALL_OPCODE || *code == JUMP_OPCODE) && address + CALL_BYTES + displacement == function;
}

// Returns null on failure.
uint8_t *MapPages(uintptr_t address_hint, size_t size) {
	auto pages =
	    mmap(reinterpret_cast<void *>(address_hint), size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	return pages == MAP_FAILED ? nullptr : static_cast<uint8_t *>(pages);
}

// Returns pages that a 32-bit displacement reaches from `address`, or null.
uint8_t *MapPagesNear(uintptr_t address, size_t size) {
	for (auto hint = address - MAX_TRAMPOLINE_DISTANCE; hint != address + MAX_TRAMPOLINE_DISTANCE;
	     hint += ADDRESS_HINT_STEP) {
		auto pages = MapPages(hint, size);
		if (!pages ||
		    reinterpret_cast<uintptr_t>(pages) - address + MAX_TRAMPOLINE_DISTANCE <= 2 * MAX_TRAMPOLINE_DISTANCE) {
			return pages;
		}
		munmap(pages, size);
	}
	return nullptr;
}

// Replaces the pages from `start` by a copy in which each call in `targets_by_call` has that target. Other threads can
// be running in these pages, so they are never written.
bool ReplaceCode(uintptr_t start, size_t size, const std::map<uintptr_t, uintptr_t> &targets_by_call) {
	auto copy = MapPages(0, size);
	if (!copy) {
		return false;
	}
	auto original = reinterpret_cast<void *>(start);
	memcpy(copy, original, size);
	for (auto [call, target] : targets_by_call) {
		auto displacement = static_cast<int32_t>(target - call - CALL_BYTES);
		memcpy(copy + (call - start) + 1, &displacement, sizeof(displacement));
	}
	if (mprotect(copy, size, PROT_READ | PROT_EXEC) == 0 &&
	    mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, original) != MAP_FAILED) {
		return true;
	}
	munmap(copy, size);
	return false;
}

} // namespace

void RedirectDirectCalls(uintptr_t start, uintptr_t end, const std::vector<DirectCallRedirection> &redirections) {
	if (!IS_SUPPORTED) {
		return;
	}
	// The values are offsets of trampolines, until these have an address.
	std::map<uintptr_t, uintptr_t> targets_by_call;
	for (size_t index = 0; index < redirections.size(); index++) {
		auto previous_count = targets_by_call.size();
		for (auto address = start; address + CALL_BYTES <= end; address++) {
			if (IsCallOf(address, redirections[index].function)) {
				targets_by_call[address] = index * TRAMPOLINE_BYTES;
			}
		}
		if (targets_by_call.size() == previous_count) {
			return;
		}
	}
	auto page_size = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
	auto first_page = targets_by_call.begin()->first / page_size * page_size;
	auto trampolines_size = redirections.size() * TRAMPOLINE_BYTES;
	auto trampolines = MapPagesNear(first_page, trampolines_size);
	if (!trampolines) {
		return;
	}
	for (size_t index = 0; index < redirections.size(); index++) {
		auto trampoline = trampolines + index * TRAMPOLINE_BYTES;
		memcpy(trampoline, ABSOLUTE_JUMP.data(), ABSOLUTE_JUMP.size());
		memcpy(trampoline + ABSOLUTE_JUMP.size(), &redirections[index].replacement, sizeof(uintptr_t));
	}
	for (auto &[call, target] : targets_by_call) {
		target += reinterpret_cast<uintptr_t>(trampolines);
	}
	auto end_page = (targets_by_call.rbegin()->first + CALL_BYTES + page_size - 1) / page_size * page_size;
	if (mprotect(trampolines, trampolines_size, PROT_READ | PROT_EXEC) != 0 ||
	    !ReplaceCode(first_page, end_page - first_page, targets_by_call)) {
		munmap(trampolines, trampolines_size);
	}
}

} // namespace pailfs
// NOLINTEND(performance-no-int-to-ptr)
