#include "patches/sampled_row_numbers.hpp"

#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/planner/operator/logical_materialized_cte.hpp"

namespace pailfs {
namespace {

bool HasSample(LogicalOperator &plan) {
	return plan.type == LogicalOperatorType::LOGICAL_SAMPLE ||
	       std::any_of(plan.children.begin(), plan.children.end(), [](auto &child) { return HasSample(*child); });
}

void HideRowNumbers(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_GET) {
		plan.Cast<LogicalGet>().virtual_columns.erase(COLUMN_IDENTIFIER_ROW_NUMBER);
	}
	for (auto &child : plan.children) {
		HideRowNumbers(*child);
	}
}

} // namespace

void HideRowNumbersOfSample(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_SAMPLE) {
		HideRowNumbers(plan);
	} else if (plan.type == LogicalOperatorType::LOGICAL_MATERIALIZED_CTE && HasSample(*plan.children[0])) {
		// An inlined copy of the scan would have that column again.
		plan.Cast<LogicalMaterializedCTE>().materialize = CTEMaterialize::CTE_MATERIALIZE_ALWAYS;
	}
}

} // namespace pailfs
