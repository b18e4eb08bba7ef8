#include "replay/omitted_updates.hpp"

#include "common/thread_values.hpp"
#include "common/undo_entries.hpp"
#include "duckdb/storage/table/standard_column_data.hpp"
#include "duckdb/transaction/update_info.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

idx_t SelectAllUpdates(UnifiedVectorFormat &, row_t *, idx_t count, SelectionVector &, Vector &, idx_t) {
	return count;
}

// Omits only the rows that are and stay valid, for which the values' segment has an undo entry.
idx_t SelectNullUpdates(UnifiedVectorFormat &update, row_t *row_ids, idx_t count, SelectionVector &selection,
                        Vector &stored_values, idx_t first_row_id) {
	auto &stored_validity = FlatVector::ValidityMutable(stored_values);
	SelectionVector null_rows(count);
	idx_t null_count = 0;
	for (idx_t index = 0; index < count; index++) {
		auto row = selection.get_index(index);
		if (!update.validity.RowIsValid(update.sel->get_index(row)) ||
		    !stored_validity.RowIsValid(NumericCast<idx_t>(row_ids[row]) - first_row_id)) {
			null_rows.set_index(null_count++, row);
		}
	}
	selection.Initialize(null_rows);
	return null_count;
}

atomic<UpdateSegment::statistics_update_function_t> update_string_statistics;

// DuckDB copies a segment's strings only if it recognizes the address of its statistics function. With the static
// extension, a segment that is created here has the function of the other copy of DuckDB.
idx_t CopyUpdatedStrings(UpdateSegment *segment, SegmentStatistics &statistics, UnifiedVectorFormat &update,
                         idx_t count, SelectionVector &selection) {
	auto valid_count = update_string_statistics.load()(segment, statistics, update, count, selection);
	auto &copies = GetThreadValue<vector<string_t>, struct UpdatedStrings>();
	for (idx_t index = 0; index < valid_count; index++) {
		auto row = update.sel->get_index(selection.get_index(index));
		copies.resize(MaxValue<idx_t>(copies.size(), row + 1));
		copies[row] = segment->GetStringHeap().AddBlob(UnifiedVectorFormat::GetData<string_t>(update)[row]);
	}
	update.data = data_ptr_cast(copies.data());
	return valid_count;
}

// Zero is the only number with two representations.
Value CreatePlaceholder(float) {
	return Value::FLOAT(1);
}

Value CreatePlaceholder(double) {
	return Value::DOUBLE(1);
}

Value CreatePlaceholder(interval_t value) {
	return Value::INTERVAL(value.months, value.days, value.micros ^ 1);
}

template <class VALUE>
bool IsAmbiguous(const VALUE &left, const VALUE &right) {
	return left == right && memcmp(const_data_ptr_cast(&left), const_data_ptr_cast(&right), sizeof(VALUE)) != 0;
}

template <class VALUE>
void AddAmbiguousRows(UpdateInfo &update, vector<AmbiguousUpdate> &updates) {
	auto &column = update.segment->column_data;
	auto vector_offset = update.vector_index * STANDARD_VECTOR_SIZE;
	Vector stored_vector(column.type);
	ColumnScanState state(nullptr);
	{
		// See updates_beside_appends.hpp. Like a replay, the base class reads neither the validity nor the updates.
		lock_guard<mutex> guard(GetAppendLock(update.table->GetStorage()));
		column.ColumnData::Fetch(state, NumericCast<row_t>(vector_offset), stored_vector);
	}
	stored_vector.Flatten();
	Vector new_vector(column.type);
	update.segment->FetchCommitted(update.vector_index, new_vector);
	AmbiguousUpdate rows {*update.table,       update.column_index, column, update.row_group_start, {},
	                      Vector(column.type), Vector(column.type)};
	for (idx_t index = 0; index < update.N; index++) {
		auto row = update.GetTuples()[index];
		auto value = FlatVector::GetData<VALUE>(new_vector)[row];
		// If the inserting transaction has updated the row, a replay stores the value that the undo entry has.
		if (IsAmbiguous(value, FlatVector::GetData<VALUE>(stored_vector)[row]) ||
		    IsAmbiguous(value, update.GetData<VALUE>()[index])) {
			rows.row_ids.push_back(NumericCast<row_t>(update.row_group_start + vector_offset + row));
			rows.values.Append(Value::CreateValue(value));
			rows.placeholders.Append(CreatePlaceholder(value));
		}
	}
	if (!rows.row_ids.empty()) {
		updates.push_back(std::move(rows));
	}
}

UpdateSegment &SetUpdateSelector(ColumnData &column, UpdateSegment::get_effective_updates_t select_updates) {
	lock_guard<mutex> guard(GetUpdateLock(column));
	auto &segment = GetUpdates(column);
	if (!segment) {
		segment = make_uniq<UpdateSegment>(column);
		if (column.type.InternalType() == PhysicalType::VARCHAR) {
			update_string_statistics = std::exchange(GetStatisticsUpdater(*segment), CopyUpdatedStrings);
		}
	}
	GetUpdateSelector(*segment) = select_updates;
	return *segment;
}

} // namespace

UpdateSegment &GetExactUpdates(ColumnData &column) {
	return SetUpdateSelector(column, SelectAllUpdates);
}

void DisableUpdateOmission(ColumnData &column) {
	if (column.type.InternalType() == PhysicalType::STRUCT) {
		SetUpdateSelector(*GetStructValidity(column.Cast<StructColumnData>()), SelectNullUpdates);
		for (auto &field : GetStructFields(column.Cast<StructColumnData>())) {
			DisableUpdateOmission(*field);
		}
		return;
	}
	SetUpdateSelector(column.Cast<StandardColumnData>().GetValidityData(), SelectNullUpdates);
	SetUpdateSelector(column, SelectAllUpdates);
}

vector<AmbiguousUpdate> ListAmbiguousUpdates(DuckTransaction &transaction) {
	vector<AmbiguousUpdate> updates;
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		if (type != UndoFlags::UPDATE_TUPLE) {
			return;
		}
		auto &update = *reinterpret_cast<UpdateInfo *>(payload);
		switch (update.segment->column_data.type.InternalType()) {
		case PhysicalType::FLOAT:
			return AddAmbiguousRows<float>(update, updates);
		case PhysicalType::DOUBLE:
			return AddAmbiguousRows<double>(update, updates);
		case PhysicalType::INTERVAL:
			return AddAmbiguousRows<interval_t>(update, updates);
		default: // Equal values of the other types have equal bits.
			return;
		}
	});
	return updates;
}

void RepeatedUpdates::RepeatUpdates(DuckTransaction &transaction, vector<AmbiguousUpdate> updates) {
	lock_guard<mutex> guard(lock);
	// Despite its name, this call returns whether an undo entry still refers to the vector.
	auto is_unused = [](auto &entry) { return !entry.first->HasUncommittedUpdates(entry.second); };
	segments.erase(std::remove_if(segments.begin(), segments.end(), is_unused), segments.end());
	for (auto &update : updates) {
		auto vector_index = (NumericCast<idx_t>(update.row_ids[0]) - update.row_group_start) / STANDARD_VECTOR_SIZE;
		// DuckDB omits no update of a NULL.
		Vector stored_values(update.column.type);
		FlatVector::ValidityMutable(stored_values).SetAllInvalid(STANDARD_VECTOR_SIZE);
		for (auto values : {&update.placeholders, &update.values}) {
			auto &segment = *segments.emplace_back(make_uniq<UpdateSegment>(update.column), vector_index).first;
			segment.Update(transaction, update.table, update.column_index, *values, update.row_ids.data(),
			               update.row_ids.size(), stored_values, update.row_group_start);
		}
	}
}

} // namespace pailfs
