#include "reuse/short_plans.hpp"

#include "common/cancellation.hpp"
#include "common/host_calls.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/execution/aggregate_hashtable.hpp"
#include "duckdb/optimizer/late_materialization.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "reuse/allowlist.hpp"
#include "reuse/calling_thread.hpp"
#include "reuse/reuse_cache.hpp"

namespace pailfs {
namespace {

constexpr const char *LATE_MATERIALIZATION_SYMBOL =
    "_ZN6duckdb19LateMaterialization8OptimizeENS_10unique_ptrINS_15LogicalOperatorESt14default_deleteIS2_ELb1EEE";
constexpr const char *HASH_TABLE_SYMBOL =
    "_ZN6duckdb25GroupedAggregateHashTableC1ERNS_13ClientContextERNS_9AllocatorENS_6vectorINS_11LogicalTypeELb1ESaIS6_"
    "EEES8_RKNS5_IPNS_24BoundAggregateExpressionELb1ESaISA_EEEmmNS_21TupleDataValidityTypeE";
constexpr idx_t MAX_EARLY_COLUMN_COUNT = 8;
constexpr idx_t MAX_EARLY_ROW_COUNT = 10000;
// Up to this many threads, DuckDB's sink starts with this capacity, and lets the table grow. With more threads it
// clears the table instead, which then must never grow.
constexpr idx_t MAX_GROWING_THREAD_COUNT = 2;
constexpr idx_t GROWING_SINK_CAPACITY = 262144;

atomic<void *> stock_late_materialization, stock_hash_table;

// Counts a hit if it returns true.
bool TryShortenPlan(ClientContext &context) {
	if (!IsStatementShort(context) || !IsReuseEnabled(context, Lever::PLANS)) {
		return false;
	}
	ReuseCache(*context.db, Lever::PLANS).RecordHits();
	return true;
}

// Whether `plan` is a filtered scan of few columns of a replica's table, of which the optimizer expects few rows.
bool IsNarrowScan(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_PROJECTION || plan.type == LogicalOperatorType::LOGICAL_FILTER) {
		return IsNarrowScan(*plan.children[0]);
	}
	auto scan = plan.type == LogicalOperatorType::LOGICAL_GET ? &plan.Cast<LogicalGet>() : nullptr;
	auto table = scan ? scan->GetTable() : nullptr;
	return table && IsReplica(table->ParentCatalog().GetAttached()) && scan->table_filters.HasFilters() &&
	       scan->GetColumnIds().size() <= MAX_EARLY_COLUMN_COUNT && scan->has_estimated_cardinality &&
	       scan->estimated_cardinality <= MAX_EARLY_ROW_COUNT;
}

unique_ptr<LogicalOperator> MaterializeLate(LateMaterialization &pass, unique_ptr<LogicalOperator> plan) {
	if (plan->type == LogicalOperatorType::LOGICAL_TOP_N && IsNarrowScan(*plan->children[0])) {
		if (auto context = FindRunningContext(); context && TryShortenPlan(*context)) {
			return plan;
		}
	}
	return reinterpret_cast<decltype(&MaterializeLate)>(stock_late_materialization.load())(pass, std::move(plan));
}

void ConstructHashTable(GroupedAggregateHashTable *table, ClientContext &context, Allocator &allocator,
                        vector<LogicalType> group_types, vector<LogicalType> payload_types,
                        const vector<BoundAggregateExpression *> &aggregates, idx_t capacity, idx_t radix_bits,
                        TupleDataValidityType validity) {
	if (capacity == GROWING_SINK_CAPACITY && context.db->NumberOfThreads() <= MAX_GROWING_THREAD_COUNT &&
	    TryShortenPlan(context)) {
		capacity = GroupedAggregateHashTable::InitialCapacity();
	}
	reinterpret_cast<decltype(&ConstructHashTable)>(stock_hash_table.load())(
	    table, context, allocator, std::move(group_types), std::move(payload_types), aggregates, capacity, radix_bits,
	    validity);
}

} // namespace

void RegisterShortPlans(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{LATE_MATERIALIZATION_SYMBOL, reinterpret_cast<void *>(MaterializeLate),
	                              &stock_late_materialization},
	                             {HASH_TABLE_SYMBOL, reinterpret_cast<void *>(ConstructHashTable), &stock_hash_table}});
}

} // namespace pailfs
