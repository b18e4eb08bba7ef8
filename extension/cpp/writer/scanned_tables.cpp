#include "writer/scanned_tables.hpp"

#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/planner/operator/logical_insert.hpp"
#include "duckdb/planner/operator/logical_merge_into.hpp"
#include "duckdb/planner/operator/logical_update.hpp"
#include "patches/unplanned_subqueries.hpp"

namespace pailfs {
namespace {

struct ScannedTables : ClientContextState {
	static ScannedTables &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<ScannedTables>("pailfs_scanned_tables");
	}
	void TransactionBegin(MetaTransaction &, ClientContext &) override {
		tables.clear();
		copied_tables.clear();
	}

	// The scans of one statement start on several threads.
	mutex lock;
	unordered_set<DataTableInfo *> tables;
	unordered_set<DataTableInfo *> copied_tables;
};

// Returns whether `sink` can store values of `source` outside of that table.
bool CanCopyValues(LogicalOperator &sink, TableCatalogEntry &source) {
	switch (sink.type) {
	case LogicalOperatorType::LOGICAL_INSERT:
		return &sink.Cast<LogicalInsert>().table != &source;
	case LogicalOperatorType::LOGICAL_UPDATE:
		return &sink.Cast<LogicalUpdate>().table != &source;
	case LogicalOperatorType::LOGICAL_MERGE_INTO:
		return &sink.Cast<LogicalMergeInto>().table != &source;
	default:
		return sink.type == LogicalOperatorType::LOGICAL_COPY_TO_FILE ||
		       sink.type == LogicalOperatorType::LOGICAL_SET || sink.type == LogicalOperatorType::LOGICAL_CREATE_TABLE;
	}
}

} // namespace

void RecordTableScan(ClientContext &context, DataTable &table) {
	if (!table.db.IsReadOnly()) {
		auto &state = ScannedTables::Get(context);
		lock_guard<mutex> guard(state.lock);
		state.tables.insert(table.GetDataTableInfo().get());
	}
}

void RecordTableCopies(ClientContext &context, LogicalOperator &plan) {
	// A CTE's scan is no descendant of the operator that stores its rows.
	vector<reference<LogicalOperator>> operators {plan};
	for (idx_t index = 0; index < operators.size(); index++) {
		for (auto subplan : ListSubplans(operators[index])) {
			operators.push_back(subplan);
		}
	}
	for (LogicalOperator &scan : operators) {
		auto table = scan.type == LogicalOperatorType::LOGICAL_GET ? scan.Cast<LogicalGet>().GetTable() : nullptr;
		if (table && table->IsDuckTable() && !table->GetStorage().db.IsReadOnly() &&
		    std::any_of(operators.begin(), operators.end(), [&](auto sink) { return CanCopyValues(sink, *table); })) {
			ScannedTables::Get(context).copied_tables.insert(table->GetStorage().GetDataTableInfo().get());
		}
	}
}

bool HasCopiedTable(ClientContext &context, DataTable &table) {
	return ScannedTables::Get(context).copied_tables.count(table.GetDataTableInfo().get()) > 0;
}

bool HasScannedTable(ClientContext &context, DataTable &table) {
	return ScannedTables::Get(context).tables.count(table.GetDataTableInfo().get()) > 0;
}

} // namespace pailfs
