#include "patches/windowed_quantiles.hpp"

#include "duckdb/common/types/column/column_data_collection.hpp"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/execution/execution_context.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/expression/bound_window_expression.hpp"
#include "duckdb/storage/buffer_manager.hpp"

#include <cmath>

namespace pailfs {
namespace {

// `argument` is a quantile or a list of them.
bool CanBeNegative(ClientContext &context, const Expression &argument) {
	if (!argument.IsFoldable()) {
		return true;
	}
	auto value = ExpressionExecutor::EvaluateScalar(context, argument);
	auto quantiles = value.type().IsNested()
	                     ? ListValue::GetChildren(value.DefaultCastAs(LogicalType::LIST(LogicalType::DOUBLE)))
	                     : vector<Value> {value};
	return std::any_of(quantiles.begin(), quantiles.end(),
	                   [](const Value &quantile) { return std::signbit(quantile.GetValue<double>()); });
}

struct StockCallback : AggregateFunctionInfo {
	explicit StockCallback(aggregate_wininit_t build_sort_tree) : build_sort_tree(build_sort_tree) {
	}

	aggregate_wininit_t build_sort_tree;
};

// The tree keeps only row indexes, so each result is still an unchanged value of its frame.
void BuildNormalizedSortTree(AggregateInputData &input, const WindowPartitionInput &partition, data_ptr_t state) {
	auto &context = partition.context.client;
	auto is_interval = partition.inputs->Types()[partition.column_ids[0]].id() == LogicalTypeId::INTERVAL;
	ColumnDataCollection keys(BufferManager::GetBufferManager(context),
	                          {is_interval ? LogicalType::INTERVAL : LogicalType::UBIGINT});
	DataChunk key_chunk;
	key_chunk.Initialize(context, keys.Types());
	for (auto &chunk : partition.inputs->Chunks({partition.column_ids[0]})) {
		key_chunk.Reset();
		if (is_interval) {
			UnaryExecutor::Execute<interval_t, interval_t>(chunk.data[0], key_chunk.data[0],
			                                               [](interval_t value) { return value.Normalize(); });
		} else {
			UnaryExecutor::Execute<dtime_tz_t, uint64_t>(chunk.data[0], key_chunk.data[0],
			                                             [](dtime_tz_t value) { return value.sort_key(); });
		}
		key_chunk.SetChildCardinality(chunk.size());
		keys.Append(key_chunk);
	}
	input.function.GetExtraFunctionInfo().Cast<StockCallback>().build_sort_tree(
	    input,
	    WindowPartitionInput(partition.context, &keys, partition.count, {0}, partition.all_valid, partition.filter_mask,
		                     partition.stats, partition.interrupt_state),
	    state);
}

void CorrectQuantile(ClientContext &context, BoundWindowExpression &call) {
	auto &function = *call.AggregateFunctionMutable();
	auto name = function.GetName();
	if (name != "median" && name != "quantile" && name != "quantile_cont" && name != "quantile_disc") {
		return;
	}
	auto &arguments = call.GetChildren();
	auto type = arguments[0]->GetReturnType().id();
	auto needs_normalization = type == LogicalTypeId::INTERVAL || type == LogicalTypeId::TIME_TZ;
	if (needs_normalization || (arguments.size() > 1 && CanBeNegative(context, *arguments[1]))) {
		// DuckDB uses the skip list only if these show that the frames overlap.
		call.ExprStatsMutable().clear();
	}
	if (needs_normalization && function.HasWindowInitCallback() && !function.HasExtraFunctionInfo()) {
		function.SetExtraFunctionInfo<StockCallback>(function.GetWindowInitCallback());
		function.SetWindowInitCallback(BuildNormalizedSortTree);
	}
}

} // namespace

void CorrectWindowedQuantiles(ClientContext &context, LogicalOperator &plan) {
	for (auto &child : plan.children) {
		CorrectWindowedQuantiles(context, *child);
	}
	for (auto &expression : plan.expressions) {
		if (expression->GetExpressionType() == ExpressionType::WINDOW_AGGREGATE) {
			CorrectQuantile(context, expression->Cast<BoundWindowExpression>());
		}
	}
}

} // namespace pailfs
