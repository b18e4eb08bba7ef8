#include "patches/keyed_aggregates.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp"
#include "duckdb/common/type_visitor.hpp"
#include "duckdb/common/vector/array_vector.hpp"
#include "duckdb/common/vector/list_vector.hpp"
#include "duckdb/common/vector/struct_vector.hpp"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/function/create_sort_key.hpp"
#include "duckdb/function/function_binder.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression_binder.hpp"

#include <memory_resource>

namespace pailfs {
namespace {

const OrderModifiers ENCODING_ORDER {OrderType::ASCENDING, OrderByNullType::NULLS_LAST};

constexpr idx_t FIRST_ARENA_BYTES = 256;
constexpr idx_t MAX_INFREQUENT_COUNT = 50000;

// Allocates memory that counts toward `memory_limit`.
class LimitedMemory : public std::pmr::memory_resource {
public:
	explicit LimitedMemory(ClientContext &context) : allocator(BufferAllocator::Get(context)) {
	}

private:
	void *do_allocate(size_t size, size_t) override {
		return allocator.AllocateData(size);
	}
	void do_deallocate(void *pointer, size_t size, size_t) override {
		allocator.FreeData(data_ptr_cast(pointer), size);
	}
	bool do_is_equal(const memory_resource &other) const noexcept override {
		return this == &other;
	}

	Allocator &allocator;
};

// The values that differ from their keys. Both are encoded.
class OriginalValues {
public:
	explicit OriginalValues(ClientContext &context)
	    : memory(context), arena(FIRST_ARENA_BYTES, &memory), values_by_key(&arena) {
	}

	void AddValue(const string_t &key, const string_t &value) {
		values_by_key.try_emplace({key.GetData(), key.GetSize()}, value.GetData(), value.GetSize());
	}

	LimitedMemory memory;
	std::pmr::monotonic_buffer_resource arena;
	std::pmr::unordered_map<std::pmr::string, std::pmr::string> values_by_key;
	// The size of `values_by_key` above which `approx_top_k` removes its infrequent values.
	idx_t max_count = MAX_INFREQUENT_COUNT;
};

// The state of the stock aggregate follows.
struct KeyedState {
	OriginalValues &GetOriginals(ClientContext &context) {
		if (!originals) {
			originals = make_uniq<OriginalValues>(context);
		}
		return *originals;
	}

	unique_ptr<OriginalValues> originals;
};

struct KeyedBindData : FunctionData {
	KeyedBindData(ClientContext &context, unique_ptr<Expression> call, bool has_bins)
	    : context(context), call(std::move(call)), has_bins(has_bins) {
	}
	unique_ptr<FunctionData> Copy() const override {
		return make_uniq<KeyedBindData>(context, call->Copy(), has_bins);
	}
	bool Equals(const FunctionData &other) const override {
		return call->Equals(*other.Cast<KeyedBindData>().call);
	}
	const BoundAggregateExpression &GetCall() const {
		return call->Cast<BoundAggregateExpression>();
	}

	ClientContext &context;
	// The stock aggregate. Its arguments refer to those of the keyed one.
	unique_ptr<Expression> call;
	// Whether the values of the result come from the list in the last argument.
	bool has_bins;
};

KeyedState &GetState(const Vector &states, idx_t row) {
	return *states.Values<KeyedState *>()[row].GetValue();
}

Vector GetStockStates(const Vector &states, idx_t count) {
	Vector stock_states(LogicalType::POINTER, count);
	auto input = states.Values<KeyedState *>();
	auto output = FlatVector::Writer<void *>(stock_states, count);
	for (idx_t row = 0; row < count; row++) {
		output.WriteValue(input[row].GetValue() + 1);
	}
	return stock_states;
}

Vector EncodeValues(const Vector &values, idx_t count) {
	Vector result(LogicalType::BLOB, count);
	CreateSortKeyHelpers::CreateSortKey(values, count, ENCODING_ORDER, result);
	return result;
}

string EncodeValue(const Value &value) {
	return StringValue::Get(EncodeValues(Vector(value, count_t(1)), 1).GetValue(0));
}

Value DecodeValue(const std::pmr::string &bytes, const LogicalType &type) {
	Vector result(type, 1);
	FlatVector::SetSize(result, 1);
	CreateSortKeyHelpers::DecodeSortKey(string_t(bytes.data(), NumericCast<uint32_t>(bytes.size())), result, 0,
	                                    ENCODING_ORDER);
	return result.GetValue(0);
}

idx_t GetStateSize(AggregateStateInput &input) {
	auto &call = input.bind_data->Cast<KeyedBindData>().GetCall();
	AggregateStateInput stock_input(call.Function(), call.BindInfo().get());
	return sizeof(KeyedState) + AlignValue(call.Function().GetStateSizeCallback()(stock_input));
}

void InitializeStates(AggregateStateInput &input, data_ptr_t *states, idx_t count) {
	auto &call = input.bind_data->Cast<KeyedBindData>().GetCall();
	AggregateStateInput stock_input(call.Function(), call.BindInfo().get());
	for (idx_t row = 0; row < count; row++) {
		new (states[row]) KeyedState();
		auto stock_state = states[row] + sizeof(KeyedState);
		call.Function().GetStateInitCallback()(stock_input, &stock_state, 1);
	}
}

// `values` must be flat, and own its data.
void NormalizeIntervals(Vector &values, idx_t count) {
	auto type = values.GetType().InternalType();
	if (type == PhysicalType::LIST) {
		NormalizeIntervals(ListVector::GetChildMutable(values), ListVector::GetListSize(values));
	} else if (type == PhysicalType::ARRAY) {
		NormalizeIntervals(ArrayVector::GetChildMutable(values), count * ArrayType::GetSize(values.GetType()));
	} else if (type == PhysicalType::STRUCT) {
		for (auto &field : StructVector::GetEntries(values)) {
			NormalizeIntervals(field, count);
		}
	}
	for (idx_t row = 0; type == PhysicalType::INTERVAL && row < count; row++) {
		if (!FlatVector::IsNull(values, row)) {
			auto &value = FlatVector::GetDataMutable<interval_t>(values)[row];
			value = value.Normalize();
		}
	}
}

// DuckDB's keys keep the intervals inside a MAP or UNION.
void CompleteKeys(Vector &keys, idx_t count) {
	if (TypeVisitor::Contains(keys.GetType(), LogicalTypeId::MAP) ||
	    TypeVisitor::Contains(keys.GetType(), LogicalTypeId::UNION)) {
		Vector copy(keys.GetType(), count);
		VectorOperations::Copy(keys, copy, count, 0, 0);
		FlatVector::SetSize(copy, count);
		NormalizeIntervals(copy, count);
		keys.Reference(copy);
	}
}

void RecordValues(ClientContext &context, const Vector &values, const Vector &keys, const Vector &states, idx_t count) {
	auto encoded_values = EncodeValues(values, count);
	auto encoded_keys = EncodeValues(keys, count);
	auto value_bytes = encoded_values.Values<string_t>();
	auto key_bytes = encoded_keys.Values<string_t>();
	for (idx_t row = 0; row < count; row++) {
		if (value_bytes[row].GetValue() != key_bytes[row].GetValue()) {
			GetState(states, row)
			    .GetOriginals(context)
			    .AddValue(key_bytes[row].GetValue(), value_bytes[row].GetValue());
		}
	}
}

void RecordBins(ClientContext &context, const Vector &bin_lists, const Vector &key_lists, const Vector &states,
                idx_t count) {
	for (idx_t row = 0; row < count; row++) {
		auto &state = GetState(states, row);
		if (auto bins = state.originals ? Value() : bin_lists.GetValue(row); !bins.IsNull()) {
			auto keys = key_lists.GetValue(row);
			for (idx_t index = 0; index < ListValue::GetChildren(bins).size(); index++) {
				state.GetOriginals(context).AddValue(EncodeValue(ListValue::GetChildren(keys)[index]),
				                                     EncodeValue(ListValue::GetChildren(bins)[index]));
			}
		}
	}
}

// `approx_top_k` needs constant memory, so this removes the originals that are not in its current result. The next
// row with such a value adds it again. Until then its key, which is an equal interval, would replace it in a result.
void RemoveInfrequentValues(const KeyedBindData &data, AggregateInputData &input, KeyedState &state) {
	auto &call = data.GetCall();
	Vector stock_states(Value::POINTER(CastPointerToValue(&state + 1)), count_t(1));
	stock_states.Flatten();
	AggregateFinalizeInputData stock_input(call, input.allocator);
	Vector result(call.GetReturnType(), 1);
	FlatVector::SetSize(result, 1);
	call.Function().GetStateFinalizeCallback()(stock_states, stock_input, result, 1, 0);
	auto keys = result.GetValue(0);
	auto originals = std::move(state.originals);
	auto &retained = state.GetOriginals(data.context);
	for (auto &key : ListValue::GetChildren(keys)) {
		if (auto entry = originals->values_by_key.find(std::pmr::string(EncodeValue(key)));
		    entry != originals->values_by_key.end()) {
			retained.values_by_key.insert(*entry);
		}
	}
	retained.max_count = MAX_INFREQUENT_COUNT + 2 * ListValue::GetChildren(keys).size();
}

void UpdateStates(Vector inputs[], AggregateInputData &input, idx_t input_count, Vector &states, idx_t count) {
	auto &data = input.bind_data->Cast<KeyedBindData>();
	auto &call = data.GetCall();
	DataChunk arguments;
	for (idx_t index = 0; index < input_count; index++) {
		arguments.data.emplace_back(inputs[index], 0, count);
	}
	arguments.SetChildCardinality(count);
	vector<LogicalType> types;
	for (auto &argument : call.GetChildren()) {
		types.push_back(argument->GetReturnType());
	}
	DataChunk keys;
	keys.Initialize(data.context, types, count);
	ExpressionExecutor(data.context, call.GetChildren()).Execute(arguments, keys);
	for (auto &column : keys.data) {
		CompleteKeys(column, count);
	}
	// A VARIANT cannot be computed from its key.
	if (call.Function().GetName() == "approx_top_k" &&
	    !TypeVisitor::Contains(inputs[0].GetType(), LogicalTypeId::VARIANT)) {
		for (idx_t row = 0; row < count; row++) {
			if (auto &state = GetState(states, row);
			    state.originals && state.originals->values_by_key.size() > state.originals->max_count) {
				RemoveInfrequentValues(data, input, state);
			}
		}
	}
	if (data.has_bins) {
		RecordBins(data.context, arguments.data.back(), keys.data.back(), states, count);
	} else {
		RecordValues(data.context, arguments.data[0], keys.data[0], states, count);
	}
	AggregateInputData stock_input(call, input.allocator);
	auto stock_states = GetStockStates(states, count);
	call.Function().GetStateUpdateCallback()(keys.data.data(), stock_input, keys.ColumnCount(), stock_states, count);
}

void CombineStates(Vector &sources, Vector &targets, AggregateInputData &input, idx_t count) {
	auto &data = input.bind_data->Cast<KeyedBindData>();
	for (idx_t row = 0; row < count; row++) {
		if (auto &originals = GetState(sources, row).originals) {
			auto &values = originals->values_by_key;
			GetState(targets, row).GetOriginals(data.context).values_by_key.insert(values.begin(), values.end());
		}
	}
	auto &call = data.GetCall();
	AggregateInputData stock_input(call, input.allocator, input.combine_type);
	auto stock_sources = GetStockStates(sources, count);
	auto stock_targets = GetStockStates(targets, count);
	call.Function().GetStateCombineCallback()(stock_sources, stock_targets, stock_input, count);
}

// Replaces the keys in `result` by their values. `type` is the type after that.
Value RestoreValues(const Value &result, const LogicalType &key_type, const LogicalType &type,
                    const OriginalValues &originals) {
	if (result.IsNull()) {
		return Value(type);
	}
	if (result.type() == key_type) {
		auto entry = originals.values_by_key.find(std::pmr::string(EncodeValue(result)));
		if (entry != originals.values_by_key.end()) {
			return DecodeValue(entry->second, type);
		}
		string error;
		// The bin of a histogram's other values has no original, and a VARIANT or an ARRAY has no such bin.
		return type.id() == LogicalTypeId::VARIANT ? Value(type)
		                                           : result.DefaultTryCastAs(type, &error).value_or(Value(type));
	}
	vector<Value> values;
	if (type.id() == LogicalTypeId::LIST) {
		for (auto &key : ListValue::GetChildren(result)) {
			values.push_back(RestoreValues(key, key_type, ListType::GetChildType(type), originals));
		}
		return Value::LIST(ListType::GetChildType(type), std::move(values));
	}
	if (type.id() != LogicalTypeId::MAP) {
		return result;
	}
	vector<Value> counts;
	for (auto &entry : MapValue::GetChildren(result)) {
		auto &fields = StructValue::GetChildren(entry);
		if (auto value = RestoreValues(fields[0], key_type, MapType::KeyType(type), originals); !value.IsNull()) {
			values.push_back(std::move(value));
			counts.push_back(fields[1]);
		}
	}
	return Value::MAP(MapType::KeyType(type), MapType::ValueType(type), std::move(values), std::move(counts));
}

void FinalizeStates(Vector &states, AggregateFinalizeInputData &input, Vector &result, idx_t count, idx_t offset) {
	auto &call = input.bind_data->Cast<KeyedBindData>().GetCall();
	AggregateFinalizeInputData stock_input(call, input.allocator);
	auto stock_states = GetStockStates(states, count);
	Vector stock_result(call.GetReturnType(), count);
	FlatVector::SetSize(stock_result, count);
	call.Function().GetStateFinalizeCallback()(stock_states, stock_input, stock_result, count, 0);
	const OriginalValues no_originals(input.bind_data->Cast<KeyedBindData>().context);
	for (idx_t row = 0; row < count; row++) {
		auto &originals = GetState(states, row).originals;
		result.SetValue(offset + row, RestoreValues(stock_result.GetValue(row), call.GetChildren()[0]->GetReturnType(),
		                                            result.GetType(), originals ? *originals : no_originals));
	}
}

void DestroyStates(Vector &states, AggregateInputData &input, idx_t count) {
	for (idx_t row = 0; row < count; row++) {
		GetState(states, row).originals.reset();
	}
	if (auto &call = input.bind_data->Cast<KeyedBindData>().GetCall(); call.Function().HasStateDestructorCallback()) {
		AggregateInputData stock_input(call, input.allocator);
		auto stock_states = GetStockStates(states, count);
		call.Function().GetStateDestructorCallback()(stock_states, stock_input, count);
	}
}

unique_ptr<FunctionData> BindKeyedAggregate(BindAggregateFunctionInput &input) {
	auto &context = input.GetClientContext();
	auto &function = input.GetBoundFunction();
	auto &arguments = input.GetArguments();
	auto name = Identifier(input.GetConstant(1).ToString());
	vector<unique_ptr<Expression>> values, keys;
	for (idx_t index = 0; index < arguments.size(); index++) {
		auto &type = arguments[index]->GetReturnType();
		function.GetArguments()[index] = type;
		if (index != 1) {
			values.push_back(index > 1 && arguments[index]->IsFoldable()
			                     ? arguments[index]->Copy()
								 : make_uniq<BoundReferenceExpression>(type, index));
			keys.push_back(values.back()->Copy());
			ExpressionBinder::PushCollation(context, keys.back(), type);
		}
	}
	auto has_bins = (name == "histogram" || name == "histogram_exact") && keys.size() > 1;
	function.SetReturnType(BindAggregate(context, name, std::move(values))->GetReturnType());
	return make_uniq<KeyedBindData>(context, BindAggregate(context, name, std::move(keys)), has_bins);
}

} // namespace

unique_ptr<BoundAggregateExpression> BindAggregate(ClientContext &context, const Identifier &name,
                                                   vector<unique_ptr<Expression>> arguments) {
	auto &catalog = Catalog::GetSystemCatalog(context);
	auto &entry = catalog.GetEntry<AggregateFunctionCatalogEntry>(
	    context, QualifiedName(catalog.GetName(), Identifier::DefaultSchema(), name));
	vector<pair<Identifier, unique_ptr<Expression>>> unnamed_arguments;
	for (auto &argument : arguments) {
		unnamed_arguments.emplace_back(Identifier(), std::move(argument));
	}
	ErrorData error;
	auto call = FunctionBinder(context).BindAggregateFunction(entry, std::move(unnamed_arguments), error);
	if (!call) {
		error.Throw();
	}
	return call;
}

void RegisterKeyedAggregate(DatabaseInstance &instance) {
	AggregateFunction function(KEYED_AGGREGATE, {}, LogicalType::ANY, GetStateSize, InitializeStates, UpdateStates,
	                           CombineStates, FinalizeStates, FunctionNullHandling::SPECIAL_HANDLING, nullptr,
	                           BindKeyedAggregate, DestroyStates);
	function.GetSignature()
	    .AddParameter("value", LogicalType::ANY)
	    .AddParameter("name", LogicalType::VARCHAR)
	    .AddArgs("arguments", LogicalType::ANY);
	function.SetErrorMode(FunctionErrors::CAN_THROW_RUNTIME_ERROR);
	ExtensionLoader(instance, "pailfs").RegisterFunction(std::move(function));
}

} // namespace pailfs
