#include "tuning/replayed_rows.hpp"

#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "duckdb/storage/table/update_segment.hpp"
#include "pailfs-extension/src/partials/bridge.rs.h"

namespace pailfs {

void RecordNewValues(const TableZones &zones, idx_t row_group, UpdateInfo &update) {
	MemoryStream description;
	// An undo entry has the old values. The first entry of its vector's chain has the new ones.
	auto pin = update.prev.Pin();
	while (UpdateInfo::Get(pin).HasPrev()) {
		pin = UpdateInfo::Get(pin).prev.Pin();
	}
	auto &newest = UpdateInfo::Get(pin);
	const ColumnData *column = &update.segment->column_data;
	auto type = column->type.InternalType();
	for (; column->HasParent(); column = &column->Parent()) {
		description.Write(column->column_index);
	}
	description.Write(DConstants::INVALID_INDEX);
	description.Write(update.vector_index);
	auto rows = newest.GetTuples();
	auto row = rows;
	for (idx_t index = 0; index < update.N; index++) {
		row = std::lower_bound(row, rows + newest.N, update.GetTuples()[index]);
		description.Write(*row);
		if (type == PhysicalType::VARCHAR) {
			auto &text = newest.GetData<string_t>()[row - rows];
			description.Write(text.GetSize());
			description.WriteData(const_data_ptr_cast(text.GetData()), text.GetSize());
		} else {
			auto size = GetTypeIdSize(type);
			description.WriteData(newest.GetValues() + idx_t(row - rows) * size, size);
		}
	}
	record_row_change(zones, row_group, update.vector_index, update.column_index,
	                  {description.GetData(), description.GetPosition()});
}

void RecordDeletedRows(const TableZones &zones, idx_t row_group, DeleteInfo &deletion) {
	MemoryStream description;
	description.Write(deletion.vector_idx);
	description.Write(deletion.count);
	if (!deletion.is_consecutive) {
		description.WriteData(const_data_ptr_cast(deletion.GetRows()), deletion.count * sizeof(uint16_t));
	}
	record_row_change(zones, row_group, deletion.vector_idx, get_deletes_column(zones),
	                  {description.GetData(), description.GetPosition()});
}

} // namespace pailfs
