#include "patches/pivot_writes.hpp"

#include "duckdb/planner/operator/logical_create.hpp"

namespace pailfs {

void RefuseWritesOfPivotQuery(LogicalOperator &plan) {
	if (plan.type != LogicalOperatorType::LOGICAL_CREATE_TYPE || !plan.HasSideEffects()) {
		return;
	}
	auto &name = plan.Cast<LogicalCreate>().info->GetQualifiedName().Name();
	if (StringUtil::StartsWith(name.GetIdentifierName(), "__pivot_enum_")) {
		throw BinderException(
		    "pailfs: DuckDB would run the INSERT, UPDATE, DELETE or MERGE in this statement's WITH "
		    "clause twice, to find the columns of its PIVOT; list them, as in ON year IN (2026, 2027)");
	}
}

} // namespace pailfs
