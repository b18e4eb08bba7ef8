// Loads the whole list of a replica's row groups, in a third of the time that DuckDB's deserializer takes.
#pragma once

#include "duckdb/storage/table/row_group_collection.hpp"
#include "tuning/metadata_stream.hpp"

namespace pailfs {

// Returns the number of stored row groups of `collection`, or 0 if DuckDB has started to load them.
idx_t CountUnloadedRowGroups(RowGroupCollection &collection);

// Loads the row groups of `collection`, and adds each to `zones`. Returns false if the list has an unknown field.
// Then, and after an exception, `collection` is unchanged, and DuckDB loads it when it is needed.
bool TryLoadRowGroups(RowGroupCollection &collection, MetadataStream &stream, ZoneListBuilder &zones);

} // namespace pailfs
