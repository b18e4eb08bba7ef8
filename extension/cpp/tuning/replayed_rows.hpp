// Describes replayed updates and deletes to `pailfs_duckdb::zones`, which derives the keys of rows from them.
#pragma once

#include "common.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "duckdb/transaction/update_info.hpp"

namespace pailfs {

// To be called before the commit of the change, which is in the row group with the index `row_group`.
void RecordNewValues(const TableZones &zones, idx_t row_group, UpdateInfo &update);
void RecordDeletedRows(const TableZones &zones, idx_t row_group, DeleteInfo &deletion);

} // namespace pailfs
