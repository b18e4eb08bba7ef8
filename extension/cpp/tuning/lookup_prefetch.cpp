#include "tuning/lookup_prefetch.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/execution/operator/scan/physical_table_scan.hpp"
#include "duckdb/function/table/table_scan.hpp"
#include "duckdb/planner/operator/logical_delete.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/planner/operator/logical_update.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "private_members.hpp"
#include "tuning/index_descent.hpp"
#include "tuning/row_blocks.hpp"
#include "tuning/tuned_catalog.hpp"

namespace pailfs {
namespace {

struct ChangedColumns : TableFunctionInfo {
	vector<StorageIndex> columns;
};

void MarkScans(LogicalOperator &plan, TableCatalogEntry &table, const shared_ptr<ChangedColumns> &changed) {
	if (plan.type == LogicalOperatorType::LOGICAL_GET) {
		auto &scan = plan.Cast<LogicalGet>();
		auto is_row_id = [](const ColumnIndex &column) { return column.IsRowIdColumn(); };
		if (scan.GetTable().get() == &table &&
		    std::any_of(scan.GetColumnIds().begin(), scan.GetColumnIds().end(), is_row_id)) {
			scan.function.function_info = changed;
		}
	}
	for (auto &child : plan.children) {
		MarkScans(*child, table, changed);
	}
}

// An UPDATE in place reads the old values of `updated_columns`. A row's deletion reads its keys, at the commit.
void MarkStatement(LogicalOperator &plan, TableCatalogEntry &table, const vector<PhysicalIndex> &updated_columns) {
	if (!HasPailfsStorage(table.ParentCatalog().GetAttached())) {
		return;
	}
	auto changed = make_shared_ptr<ChangedColumns>();
	for (auto column : updated_columns) {
		changed->columns.emplace_back(column.index);
	}
	if (updated_columns.empty()) {
		for (auto column : table.GetStorage().GetDataTableInfo()->GetIndexes().GetIndexedColumns()) {
			// Another transaction can have added a column, and an index on it.
			if (column < table.GetColumns().PhysicalColumnCount()) {
				changed->columns.emplace_back(column);
			}
		}
	}
	MarkScans(plan, table, changed);
}

} // namespace

void MarkChangedColumns(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_UPDATE) {
		auto &update = plan.Cast<LogicalUpdate>();
		MarkStatement(plan, update.table, update.update_is_del_and_insert ? vector<PhysicalIndex>() : update.columns);
	} else if (plan.type == LogicalOperatorType::LOGICAL_DELETE) {
		MarkStatement(plan, plan.Cast<LogicalDelete>().table, {});
	}
	for (auto &child : plan.children) {
		MarkChangedColumns(*child);
	}
}

LookupPrefetch::LookupPrefetch(ClientContext &context, TableFunctionInitInput &input)
    : table(input.bind_data->Cast<TableScanBindData>().table) {
	if (input.op && input.op->type == PhysicalOperatorType::TABLE_SCAN) {
		auto &info = input.op->Cast<PhysicalTableScan>().function.function_info;
		if (auto changed = dynamic_cast<ChangedColumns *>(info.get())) {
			changed_columns = changed->columns;
		}
	}
	index_name = DescendIndex(context, input);
}

void LookupPrefetch::PrefetchRows(ClientContext &context, const GlobalTableFunctionState &state) const {
	if (strcmp(typeid(state).name(), IndexScanLayout::TYPE_NAME) != 0) {
		return;
	}
	auto &scan = reinterpret_cast<const IndexScanLayout &>(state);
	auto &database = table.ParentCatalog().GetAttached();
	auto start = scan.next_batch_index * STANDARD_VECTOR_SIZE;
	if (auto replica = TunedCatalog::FindCatalog(database); replica && index_name && start == 0) {
		replica->resident_set->RecordLookup(table, *index_name, scan.column_ids);
	}
	if (start >= scan.row_id_count) {
		return;
	}
	auto row_count = MinValue<idx_t>(scan.row_id_count - start, STANDARD_VECTOR_SIZE);
	auto &collection = *table.GetStorage().GetRowGroupCollection();
	TransactionData transaction(DuckTransaction::Get(context, table.ParentCatalog()));
	MissingBlocks::PrefetchInRounds(context, database, [&](MissingBlocks &missing) {
		ListRowBlocks(collection, transaction, scan.row_ids + start, row_count, scan.column_ids, missing);
		if (!changed_columns.empty()) {
			ListRowBlocks(collection, transaction, scan.row_ids + start, row_count, changed_columns, missing);
		}
	});
}

} // namespace pailfs
