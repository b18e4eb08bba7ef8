#include "tuning/block_waits.hpp"

#include "common/cancellation.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "private_members.hpp"

#include <array>
#include <thread>

namespace pailfs {

PAILFS_EXPOSE_MEMBER(MemoryMutex, BlockMemory, lock, mutex)

namespace {

// A wait polls after an eighth of its duration so far, within these bounds.
constexpr std::chrono::microseconds MIN_POLL_INTERVAL {20}, MAX_POLL_INTERVAL {10'000};

// The blocks that LoadBlock is reading, by their hash. A load whose slot has another block is not recorded. This needs
// no mutex, which a fork could leave locked.
std::array<atomic<const BlockMemory *>, 4096> loading_blocks;

template <class CONDITION>
void WaitUntil(ClientContext &context, CONDITION condition) {
	for (std::chrono::microseconds duration {0}; !condition();) {
		context.BlockingInterruptCheck();
		if (IsQueryInterrupted()) {
			throw InterruptException();
		}
		auto interval = std::clamp(duration / 8, MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
		std::this_thread::sleep_for(interval);
		duration += interval;
	}
}

bool IsLoaded(const BlockMemory &memory) {
	return memory.GetState() == BlockState::BLOCK_LOADED;
}

} // namespace

void WaitForOtherLoad(ClientContext &context, BlockHandle &block) {
	auto &memory = block.GetMemory();
	WaitUntil(context, [&] {
		return IsLoaded(memory) || unique_lock<mutex>(GetMemoryMutex(memory), std::try_to_lock).owns_lock();
	});
}

void LoadBlock(ClientContext &context, AttachedDatabase &database, shared_ptr<BlockHandle> &block) {
	auto &memory = block->GetMemory();
	auto &slot = loading_blocks[Hash<uint64_t>(CastPointerToValue(&memory)) % loading_blocks.size()];
	auto clear_slot = [](atomic<const BlockMemory *> *owned) { *owned = nullptr; };
	std::unique_ptr<atomic<const BlockMemory *>, decltype(clear_slot)> owned_slot(nullptr, clear_slot);
	WaitUntil(context, [&] {
		const BlockMemory *occupant = nullptr;
		if (slot.compare_exchange_strong(occupant, &memory)) {
			owned_slot.reset(&slot);
		}
		return occupant != &memory || IsLoaded(memory);
	});
	WaitForOtherLoad(context, *block);
	BufferManager::GetBufferManager(database).Pin(context, block);
}

} // namespace pailfs
