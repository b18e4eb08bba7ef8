// DuckDB holds a block's mutex while it reads the block, and a wait for that mutex ignores timeouts and interrupts.
// These functions wait outside it, and throw an InterruptException once the query of `context` has been cancelled.
#pragma once

#include "common.hpp"
#include "duckdb/storage/buffer/block_handle.hpp"

namespace pailfs {

// Returns once no other thread is reading `block`. One can start afterwards.
void WaitForOtherLoad(ClientContext &context, BlockHandle &block);

// Loads `block` into DuckDB's memory. Of the concurrent calls for one block, only one takes its mutex.
void LoadBlock(ClientContext &context, AttachedDatabase &database, shared_ptr<BlockHandle> &block);

} // namespace pailfs
