#include "reuse/partial_rows.hpp"

#include "duckdb/storage/buffer_manager.hpp"

namespace pailfs {
namespace {

// The state of each has only numbers, if its arguments have a constant size.
const identifier_set_t NUMERIC_AGGREGATES {"avg",
                                           "bit_and",
                                           "bit_or",
                                           "bit_xor",
                                           "bool_and",
                                           "bool_or",
                                           "corr",
                                           "count_if",
                                           "countif",
                                           "covar_pop",
                                           "covar_samp",
                                           "favg",
                                           "fsum",
                                           "kahan_sum",
                                           "max",
                                           "mean",
                                           "min",
                                           "regr_avgx",
                                           "regr_avgy",
                                           "regr_count",
                                           "regr_intercept",
                                           "regr_r2",
                                           "regr_slope",
                                           "regr_sxx",
                                           "regr_sxy",
                                           "regr_syy",
                                           "stddev",
                                           "stddev_pop",
                                           "stddev_samp",
                                           "sum",
                                           "sum_no_overflow",
                                           "sumkahan",
                                           "var_pop",
                                           "var_samp",
                                           "variance"};
// The state of each has only numbers, whatever its arguments.
const identifier_set_t COUNTING_AGGREGATES {"approx_count_distinct", "count", "count_star"};

void MergeStates(Vector inputs[], AggregateInputData &input, idx_t, Vector &states, idx_t count) {
	if (count == 0) {
		return;
	}
	auto blobs = inputs[0].Values<string_t>();
	auto state_addresses = states.Values<data_ptr_t>();
	// A BLOB is not aligned.
	auto stride = AlignValue(blobs[0].GetValue().GetSize());
	auto buffer = make_unsafe_uniq_array_uninitialized<data_t>(count * stride);
	Vector sources(LogicalType::POINTER, count);
	Vector targets(LogicalType::POINTER, count);
	{
		auto source_writer = FlatVector::Writer<data_ptr_t>(sources, count);
		auto target_writer = FlatVector::Writer<data_ptr_t>(targets, count);
		for (idx_t row = 0; row < count; row++) {
			string_t blob = blobs[row].GetValue();
			memcpy(buffer.get() + row * stride, blob.GetData(), blob.GetSize());
			source_writer.WriteValue(buffer.get() + row * stride);
			target_writer.WriteValue(state_addresses[row].GetValue());
		}
	}
	AggregateInputData combine_input(input.function, input.bind_data, input.allocator);
	input.function.GetStateCombineCallback()(sources, targets, combine_input, count);
}

void AppendBytes(string &bytes, const void *data, idx_t size) {
	bytes.append(static_cast<const char *>(data), size);
}

} // namespace

bool IsFlatType(const LogicalType &type) {
	return TypeIsConstantSize(type.InternalType()) || type.InternalType() == PhysicalType::VARCHAR;
}

RowEncoder::RowEncoder(DataChunk &chunk) : columns(chunk.ToUnifiedFormat()) {
	for (auto &column : chunk.data) {
		types.push_back(column.GetType().InternalType());
	}
}

void RowEncoder::AppendRow(idx_t row, string &bytes) const {
	for (idx_t column = 0; column < types.size(); column++) {
		auto &format = columns[column];
		auto index = format.sel->get_index(row);
		auto is_valid = format.validity.RowIsValid(index);
		bytes.push_back(char(is_valid));
		if (is_valid && types[column] == PhysicalType::VARCHAR) {
			auto &text = UnifiedVectorFormat::GetData<string_t>(format)[index];
			auto size = uint32_t(text.GetSize());
			AppendBytes(bytes, &size, sizeof(size));
			AppendBytes(bytes, text.GetData(), size);
		} else if (is_valid) {
			auto size = GetTypeIdSize(types[column]);
			AppendBytes(bytes, format.data + index * size, size);
		}
	}
}

bool IsSplittable(const BoundAggregateExpression &call) {
	auto &function = call.Function();
	auto &arguments = call.GetChildren();
	auto has_constant_size = [](auto &argument) {
		return TypeIsConstantSize(argument->GetReturnType().InternalType());
	};
	// `min(x, n)` has a heap.
	auto is_numeric = NUMERIC_AGGREGATES.count(function.GetName()) &&
	                  (arguments.size() == 1 || (function.GetName() != "min" && function.GetName() != "max")) &&
	                  std::all_of(arguments.begin(), arguments.end(), has_constant_size);
	return (is_numeric || COUNTING_AGGREGATES.count(function.GetName())) && !call.IsDistinct() && !call.GetOrderBys() &&
	       function.HasStateCombineCallback() && !function.HasStateDestructorCallback();
}

unique_ptr<Expression> CreateMergeCall(const BoundAggregateExpression &call, unique_ptr<Expression> state) {
	auto merge = unique_ptr_cast<Expression, BoundAggregateExpression>(call.Copy());
	merge->GetChildrenMutable().clear();
	merge->GetChildrenMutable().push_back(std::move(state));
	merge->GetFilterMutable().reset();
	merge->FunctionMutable().SetStateUpdateCallback(MergeStates);
	merge->FunctionMutable().SetStateClusterUpdateCallback(nullptr);
	return std::move(merge);
}

vector<LogicalType> PartialLayout::GetRowTypes() const {
	auto types = group_types;
	types.resize(types.size() + state_sizes.size(), LogicalType::BLOB);
	return types;
}

rust::Slice<const uint8_t> PartialLayout::DecodeRows(rust::Slice<const uint8_t> bytes, DataChunk &rows) const {
	vector<data_ptr_t> targets;
	for (auto &column : rows.data) {
		targets.push_back(FlatVector::GetDataMutable(column));
	}
	auto position = bytes.data();
	auto end = position + bytes.size();
	idx_t row = 0;
	auto read_text = [&](idx_t column, idx_t size) {
		reinterpret_cast<string_t *>(targets[column])[row] = string_t(const_char_ptr_cast(position), uint32_t(size));
		position += size;
	};
	for (; position < end && row < STANDARD_VECTOR_SIZE; row++) {
		for (idx_t column = 0; column < group_types.size(); column++) {
			auto type = group_types[column].InternalType();
			if (*position++ == 0) {
				FlatVector::SetNull(rows.data[column], row, true);
			} else if (type == PhysicalType::VARCHAR) {
				position += sizeof(uint32_t);
				read_text(column, Load<uint32_t>(position - sizeof(uint32_t)));
			} else {
				auto size = GetTypeIdSize(type);
				memcpy(targets[column] + row * size, position, size);
				position += size;
			}
		}
		for (idx_t index = 0; index < state_sizes.size(); index++) {
			read_text(group_types.size() + index, state_sizes[index]);
		}
	}
	rows.SetChildCardinality(row);
	return {position, idx_t(end - position)};
}

PartialAggregator::Ungrouped::Ungrouped(ClientContext &context, const Expressions &calls,
                                        const vector<LogicalType> &types)
    : global(BufferAllocator::Get(context), calls), local(global), executor(context, calls, types) {
}

PartialAggregator::PartialAggregator(ClientContext &context, const PartialLayout &layout, const Expressions &calls,
                                     const vector<LogicalType> &input_types)
    : layout(layout) {
	if (layout.group_types.empty()) {
		ungrouped = make_uniq<Ungrouped>(context, calls, input_types);
		return;
	}
	vector<LogicalType> payload_types;
	for (idx_t column = 0; column < input_types.size(); column++) {
		if (column < layout.group_types.size()) {
			group_columns.push_back(column);
		} else {
			payload_columns.push_back(column);
			payload_types.push_back(input_types[column]);
		}
	}
	groups.InitializeEmpty(layout.group_types);
	payload.InitializeEmpty(payload_types);
	scanned_groups.Initialize(context, layout.group_types);
	vector<BoundAggregateExpression *> aggregates;
	for (auto &call : calls) {
		aggregates.push_back(&call->Cast<BoundAggregateExpression>());
	}
	table = make_uniq<GroupedAggregateHashTable>(context, BufferAllocator::Get(context), layout.group_types,
	                                             std::move(payload_types), aggregates);
}

void PartialAggregator::AddChunk(DataChunk &input) {
	if (ungrouped) {
		ungrouped->executor.Reset();
		ungrouped->executor.Sink(ungrouped->local, input);
		return;
	}
	groups.ReferenceColumns(input, group_columns);
	payload.ReferenceColumns(input, payload_columns);
	groups.SetCardinalityUnsafe(input.size());
	payload.SetCardinalityUnsafe(input.size());
	table->AddChunk(groups, payload, AggregateType::NON_DISTINCT);
}

idx_t PartialAggregator::CountGroups() const {
	return table ? table->Count() : 1;
}

idx_t PartialAggregator::CountRowBytes() const {
	return table ? table->GetPartitionedData().SizeInBytes() : 0;
}

void PartialAggregator::TakeRows(string &bytes) {
	if (ungrouped) {
		auto &states = ungrouped->local.state;
		for (idx_t index = 0; index < layout.state_sizes.size(); index++) {
			auto state = states.aggregate_data[index].get();
			AppendBytes(bytes, state, layout.state_sizes[index]);
			AggregateStateInput input(states.functions[index], states.bind_data[index].get());
			states.functions[index].GetStateInitCallback()(input, &state, 1);
		}
		return;
	}
	AggregateHTScanState scan;
	table->InitializeScan(scan);
	while (table->ScanGroups(scan, scanned_groups)) {
		RowEncoder encoder(scanned_groups);
		auto addresses = FlatVector::GetData<data_ptr_t>(scan.scan_states.chunk_state.row_locations);
		for (idx_t row = 0; row < scanned_groups.size(); row++) {
			encoder.AppendRow(row, bytes);
			auto state = addresses[row] + table->GetLayout().GetAggrOffset();
			for (auto size : layout.state_sizes) {
				AppendBytes(bytes, state, size);
				state += AlignValue(size);
			}
		}
	}
	table->ResetForNewIteration(0);
}

} // namespace pailfs
