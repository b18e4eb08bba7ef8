// The operators of a partial aggregate. See partial_aggregates.hpp.
#pragma once

#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "reuse/partial_query.hpp"

namespace pailfs {

struct LogicalPartialOperator : LogicalExtensionOperator {
	bool SupportSerialization() const override {
		return false;
	}

	shared_ptr<PartialQuery> query;
};

// Returns its child's rows, after it has put their digest into the joined input `input_index`.
struct LogicalJoinedRows : LogicalPartialOperator {
	PhysicalOperator &CreatePlan(ClientContext &context, PhysicalPlanGenerator &planner) override;
	string GetName() const override;
	vector<ColumnBinding> GetColumnBindings() override {
		return children[0]->GetColumnBindings();
	}
	void ResolveTypes() override {
		types = children[0]->types;
	}

	idx_t input_index = 0;
};

// Returns the rows of the reused and the new partials. Its child has the input of `scan_calls`, and then the row id.
struct LogicalPartialAggregate : LogicalPartialOperator {
	PhysicalOperator &CreatePlan(ClientContext &context, PhysicalPlanGenerator &planner) override;
	string GetName() const override;
	vector<ColumnBinding> GetColumnBindings() override {
		return GenerateColumnBindings(table_index, query->layout.GetRowTypes().size());
	}
	vector<TableIndex> GetTableIndex() const override {
		return {table_index};
	}
	void ResolveTypes() override {
		types = query->layout.GetRowTypes();
	}

	TableIndex table_index;
};

} // namespace pailfs
