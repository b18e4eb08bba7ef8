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

namespace pailfs {
namespace {

// Maps the encoded key of each value that differs from its key to that value.
using OriginalValues = unordered_map<string, Value>;

// The state of the stock aggregate follows.
struct KeyedState {
	OriginalValues &GetOriginals() {
		if (!originals) {
			originals = make_uniq<OriginalValues>();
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
	CreateSortKeyHelpers::CreateSortKey(values, count, {OrderType::ASCENDING, OrderByNullType::NULLS_LAST}, result);
	return result;
}

string EncodeValue(const Value &value) {
	return StringValue::Get(EncodeValues(Vector(value, count_t(1)), 1).GetValue(0));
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

void RecordValues(const Vector &values, const Vector &keys, const Vector &states, idx_t count) {
	auto encoded_values = EncodeValues(values, count);
	auto encoded_keys = EncodeValues(keys, count);
	auto value_bytes = encoded_values.Values<string_t>();
	auto key_bytes = encoded_keys.Values<string_t>();
	for (idx_t row = 0; row < count; row++) {
		if (value_bytes[row].GetValue() != key_bytes[row].GetValue()) {
			auto [entry, is_new] =
			    GetState(states, row).GetOriginals().try_emplace(key_bytes[row].GetValue().GetString());
			if (is_new) {
				entry->second = values.GetValue(row);
			}
		}
	}
}

void RecordBins(const Vector &bin_lists, const Vector &key_lists, const Vector &states, idx_t count) {
	for (idx_t row = 0; row < count; row++) {
		auto &state = GetState(states, row);
		if (auto bins = state.originals ? Value() : bin_lists.GetValue(row); !bins.IsNull()) {
			auto keys = key_lists.GetValue(row);
			for (idx_t index = 0; index < ListValue::GetChildren(bins).size(); index++) {
				state.GetOriginals().try_emplace(EncodeValue(ListValue::GetChildren(keys)[index]),
				                                 ListValue::GetChildren(bins)[index]);
			}
		}
	}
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
	if (data.has_bins) {
		RecordBins(arguments.data.back(), keys.data.back(), states, count);
	} else {
		RecordValues(arguments.data[0], keys.data[0], states, count);
	}
	AggregateInputData stock_input(call, input.allocator);
	auto stock_states = GetStockStates(states, count);
	call.Function().GetStateUpdateCallback()(keys.data.data(), stock_input, keys.ColumnCount(), stock_states, count);
}

void CombineStates(Vector &sources, Vector &targets, AggregateInputData &input, idx_t count) {
	for (idx_t row = 0; row < count; row++) {
		if (auto &originals = GetState(sources, row).originals) {
			GetState(targets, row).GetOriginals().insert(originals->begin(), originals->end());
		}
	}
	auto &call = input.bind_data->Cast<KeyedBindData>().GetCall();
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
		auto entry = originals.find(EncodeValue(result));
		// The bin of a histogram's other values has no original, and a VARIANT has no such bin.
		return entry != originals.end()              ? entry->second
		       : type.id() == LogicalTypeId::VARIANT ? Value(type)
		                                             : result.DefaultCastAs(type);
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
	const OriginalValues no_originals;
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
