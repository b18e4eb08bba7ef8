// Replays the commits that have only row changes on a reader's replica. See journal/row-replay.md.
//
// DuckDB's replay reads and decompresses the stored vector of each updated row, to keep its old value for a rollback
// or an older snapshot, and it appends each row twice. A replica needs neither: no transaction can reach it during a
// replay, and it is discarded after an error. So this replay reads no data block, and omits no update.
//
// Reproduction: journal/duckdb-faults/update_omits_equal_value.py
#pragma once

#include "common.hpp"

namespace pailfs {

// Replays the WALs of `Tail::split_into_parts` that follow the first, and adds their bytes to the WAL size of
// `replica`. `replay_stock_part` gets the path of each that DuckDB must replay.
void ReplayLaterParts(AttachedDatabase &replica, const std::function<void(const string &)> &replay_stock_part);

} // namespace pailfs
