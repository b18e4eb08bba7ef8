#include "tuning/index_descent.hpp"

#include "common/stock_scan.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/execution/index/art/art_key.hpp"
#include "duckdb/execution/index/art/const_prefix_handle.hpp"
#include "duckdb/execution/index/index_lock.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/planner/table_filter_set.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table_storage_info.hpp"
#include "private_members.hpp"
#include "tuning/missing_blocks.hpp"

namespace pailfs {
namespace {

// One round in one tree. It starts at the root, since the tree can change between rounds.
class TreeWalk {
public:
	TreeWalk(const ART &tree, MissingBlocks &missing) : lock(tree), tree(tree), missing(missing) {
	}

	// Follows `key` to its rows, or to the first node that is not in memory.
	void FollowKey(const ARTKey &key) {
		NodePtr node = tree.tree;
		for (idx_t depth = 0; node.HasMetadata();) {
			if (node.IsAnyLeaf() || node.GetGateStatus() == GateStatus::GATE_SET) {
				VisitRows(node);
				return;
			}
			if (depth >= key.len || !CheckNode(node)) {
				return;
			}
			if (node.GetType() != NType::PREFIX) {
				node = node.GetChildNode(tree, key[depth++]).Get();
				continue;
			}
			ConstNodeHandle handle(tree, node);
			auto length = handle.GetPtr()[tree.PrefixCount()];
			if (depth + length > key.len || memcmp(handle.GetPtr(), key.data + depth, length) != 0) {
				return;
			}
			depth += length;
			node = ConstPrefixHandle::ChildRef(tree, handle);
		}
	}

private:
	// The row ids of a key with several rows form a nested tree, which is at most as deep as a row id is long.
	void VisitRows(NodePtr node) {
		if (remaining_node_count == 0) {
			return;
		}
		remaining_node_count--;
		if (node.GetType() == NType::LEAF_INLINED || !CheckNode(node) || node.IsAnyLeaf()) {
			return;
		}
		if (node.GetType() == NType::PREFIX) {
			VisitRows(ConstPrefixHandle::ChildRef(tree, ConstNodeHandle(tree, node)));
			return;
		}
		uint8_t byte = 0;
		while (auto child = node.GetNextChildNode(tree, byte)) {
			VisitRows(child.Get());
			if (byte++ == UINT8_MAX) {
				break;
			}
		}
	}

	// Returns whether `node` can be used without a read, and lists its block otherwise.
	bool CheckNode(NodePtr node) {
		auto &buffers = GetBuffers(NodePtr::GetAllocator(tree, node.GetType()));
		auto buffer = buffers.find(node.GetBufferId());
		return buffer != buffers.end() && !missing.AddDependency(GetSourceBlock(*buffer->second));
	}

	const IndexLock lock;
	const ART &tree;
	MissingBlocks &missing;
	idx_t remaining_node_count = get_max_leaf_node_count();
};

// Returns the values that `filter` compares `column` with for equality, as DuckDB's index scan finds them.
vector<Value> ListKeys(const ColumnDefinition &column, const TableFilter &filter) {
	vector<Value> keys;
	for (auto &expression : ExtractFilterExpressions(column, filter, 0)) {
		if (expression->GetExpressionType() != ExpressionType::COMPARE_EQUAL ||
		    !BoundComparisonExpression::IsComparison(*expression)) {
			continue;
		}
		auto &comparison = expression->Cast<BoundFunctionExpression>();
		auto &operand = BoundComparisonExpression::Right(comparison);
		if (BoundComparisonExpression::Left(comparison).GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF &&
		    operand.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
			auto &key = operand.Cast<BoundConstantExpression>().GetValue();
			if (!key.IsNull() && key.type().InternalType() == column.Type().InternalType()) {
				keys.push_back(key);
			}
		}
	}
	return keys;
}

bool HasKeyColumn(IndexEntry &entry, const ColumnDefinition &column) {
	if (entry.GetBindState() != IndexBindState::BOUND || entry.GetIndexType() != ART::TYPE_NAME) {
		return false;
	}
	auto index = entry.GetReadHandle<ART>();
	// An index of a newer version of the table can have another column at that position.
	return index->unbound_expressions.size() == 1 && index->types[0] == column.Type().InternalType() &&
	       index->unbound_expressions[0]->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF &&
	       index->GetColumnIds() == vector<column_t> {column.StorageOid()};
}

// A replica keeps its checkpointed tree as a delta. Only the trees that can have stored nodes are walked.
void ListIndexBlocks(IndexEntry &entry, vector<Value> &keys, MissingBlocks &missing) {
	auto index = entry.GetReadHandle<ART>();
	ArenaAllocator arena(Allocator::Get(index->db));
	for (auto tree : {index.operator->(), index.FindDelta(IndexDeltaType::DELETED_ROWS_IN_USE).get()}) {
		if (tree) {
			TreeWalk walk(*tree, missing);
			for (auto &key : keys) {
				walk.FollowKey(ARTKey::CreateKey(arena, key, tree->storage_version));
			}
		}
	}
}

bool IsUniqueLookup(LogicalGet &scan, TableCatalogEntry &table) {
	if (scan.table_filters.FilterCount() != 1) {
		return false;
	}
	for (auto &index : table.GetStorage().GetDataTableInfo()->GetIndexes().GetStorageInfo()) {
		// Another transaction can have added a column, and an index on it.
		if (!index.is_unique || index.column_set.size() != 1 ||
		    *index.column_set.begin() >= table.GetColumns().PhysicalColumnCount()) {
			continue;
		}
		auto &column = table.GetColumns().GetColumn(PhysicalIndex(*index.column_set.begin()));
		for (idx_t position = 0; position < scan.GetColumnIds().size(); position++) {
			auto filter = scan.table_filters.TryGetFilterByColumnIndex(ProjectionIndex(position));
			if (filter && scan.GetColumnIds()[position].ToLogical() == column.Logical()) {
				return !ListKeys(column, *filter).empty();
			}
		}
	}
	return false;
}

} // namespace

void RemoveJoinFiltersOfLookups(LogicalOperator &plan) {
	if (plan.type == LogicalOperatorType::LOGICAL_GET && plan.Cast<LogicalGet>().dynamic_filters) {
		auto &scan = plan.Cast<LogicalGet>();
		auto table = scan.GetTable();
		if (table && HasPailfsStorage(table->ParentCatalog().GetAttached()) && IsUniqueLookup(scan, *table)) {
			scan.dynamic_filters.reset();
		}
	}
	for (auto &child : plan.children) {
		RemoveJoinFiltersOfLookups(*child);
	}
}

std::optional<Identifier> DescendIndex(ClientContext &context, TableFunctionInitInput &input) {
	auto &bind_data = input.bind_data->Cast<TableScanBindData>();
	auto &info = *bind_data.table.GetStorage().GetDataTableInfo();
	auto position = FindOnlyFilter(input);
	// These are the conditions of TableScanInitGlobal.
	if (!position.IsValid() || bind_data.partitions_to_scan || input.sample_options || info.GetIndexes().Empty()) {
		return std::nullopt;
	}
	info.BindIndexes(context, ART::TYPE_NAME);
	auto filter = input.filters->TryGetFilterByColumnIndex(ProjectionIndex(position.GetIndex()));
	auto &column = bind_data.table.GetColumn(input.column_indexes[position.GetIndex()].ToLogical());
	std::optional<Identifier> index_name;
	vector<Value> keys;
	MissingBlocks::PrefetchInRounds(context, info.GetDB(), [&](MissingBlocks &missing) {
		// DROP INDEX destroys an index once it has left the list, which this loop locks.
		for (auto entry : info.GetIndexes().IndexEntries()) {
			if (HasKeyColumn(*entry, column)) {
				if (!std::exchange(index_name, entry->GetName())) {
					keys = ListKeys(column, *filter);
				}
				ListIndexBlocks(*entry, keys, missing);
				return;
			}
		}
	});
	return index_name;
}

} // namespace pailfs
