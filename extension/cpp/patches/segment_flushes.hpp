// Changes how checkpoints and bulk loads of volumes store two kinds of compressed segment.
//
// - All NaNs compare equal, so DuckDB would discard the values of a segment with only NaNs, and with them their signs.
// - Until a shared block is written, DuckDB reads the overflow strings of its segments with the default block size and
//   header size. With BLOCK_SIZE or encryption, such a segment therefore gets its own block, which is written at once.
//
// Reproduction: journal/duckdb-faults/bulk_load_corrupts_overflow_string.py
// Reproduction: journal/duckdb-faults/checkpoint_changes_sign_of_nan.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Wraps the affected compression functions. The other databases of `instance` are stored as before.
void InterceptSegmentFlushes(DatabaseInstance &instance);

} // namespace pailfs
