#include "reuse/equality_plan.hpp"

#include "common/optional_values.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/storage/table/standard_column_data.hpp"
#include "private_members.hpp"
#include "tuning/row_blocks.hpp"
#include "tuning/scan_prefetch.hpp"
#include "tuning/table_names.hpp"
#include "tuning/tuned_catalog.hpp"

namespace pailfs {
namespace {

// The row groups that are planned at a time. A query that does not read all rows can end in the first one.
constexpr idx_t DRAINED_ROW_GROUP_COUNT = 1024, STREAMED_ROW_GROUP_COUNT = 8;

bool HasUpdatesInVector(ColumnData &column, idx_t vector_index) {
	lock_guard<mutex> guard(GetUpdateLock(column));
	return GetUpdates(column) && GetUpdates(column)->HasUpdates(vector_index);
}

} // namespace

unique_ptr<EqualityPlan> EqualityPlan::TryCreate(ClientContext &context, const TableFunctionInitInput &input,
                                                 GlobalTableFunctionState &stock_state, bool is_drained,
                                                 const BuildCredit &credit) {
	auto &bind_data = input.bind_data->Cast<TableScanBindData>();
	if (!input.filters || bind_data.is_create_index ||
	    strcmp(typeid(stock_state).name(), IndexScanLayout::TYPE_NAME) == 0 ||
	    ClientConfig::GetConfig(context).verify_parallelism) {
		return nullptr;
	}
	auto content_keys = ContentKeys::FindKeys(bind_data.table.ParentCatalog().GetAttached());
	auto filter = content_keys ? EqualityFilter::FindFilter(context, input) : std::nullopt;
	if (!filter || !IsReuseEnabled(context, Lever::EQUALITY)) {
		return nullptr;
	}
	auto plan = make_uniq<EqualityPlan>(context, input, GetParallelScanState(stock_state).scan_state, is_drained,
	                                    *content_keys, std::move(*filter), credit);
	plan->PlanRowGroups();
	if (plan->has_ended && !plan->has_remainder) {
		plan->thread_limit = MaxValue<idx_t>(plan->tasks.size(), 1);
	} else if (plan->has_remainder && plan->tasks.empty()) {
		return nullptr;
	}
	return plan;
}

EqualityPlan::EqualityPlan(ClientContext &context, const TableFunctionInitInput &input,
                           ParallelCollectionScanState &row_groups, bool is_drained, ContentKeys content_keys,
                           EqualityFilter filter, const BuildCredit &credit)
    : context(context), input(input), transaction(DuckTransaction::Get(context, row_groups.collection->GetAttached())),
      collection(*row_groups.collection), is_drained(is_drained), filter(std::move(filter)), content_keys(content_keys),
      cache(*context.db, Lever::EQUALITY), row_groups(row_groups),
      policy(credit.create_scan_policy(input.column_indexes.size())) {
	auto &table = input.bind_data->Cast<TableScanBindData>().table;
	for (auto &column : input.column_indexes) {
		columns.push_back(table.GetStorageIndex(column));
		types.push_back(column.IsRowIdColumn() ? LogicalType::ROW_TYPE : table.GetColumn(column.ToLogical()).Type());
	}
	scan_state.Initialize(columns, context, input.filters);
}

std::optional<EqualityTask> EqualityPlan::ClaimTask() {
	lock_guard<mutex> guard(lock);
	while (tasks.empty() && !has_ended) {
		PlanRowGroups();
	}
	if (tasks.empty()) {
		return std::nullopt;
	}
	auto task = std::move(tasks.front());
	tasks.pop_front();
	return task;
}

// Numbers the batches as RowGroupCollection::NextParallelScan does.
void EqualityPlan::PlanRowGroups() {
	auto is_task_open = false;
	auto remaining_count = is_drained ? DRAINED_ROW_GROUP_COUNT : STREAMED_ROW_GROUP_COUNT;
	while (auto node = row_groups.current_row_group) {
		context.InterruptCheck();
		auto &row_group = node->GetNode();
		auto can_match =
		    row_group.count > 0 && row_group.CheckZonemap(context, scan_state.GetFilterInfo(), node->GetRowStart());
		if (can_match && remaining_count-- == 0) {
			return RecordUses();
		}
		RowGroupPlan plan {*node};
		if (can_match && !PlanRowGroup(plan)) {
			has_remainder = true;
			break;
		}
		row_groups.AssignRowGroup(row_groups.GetNextRowGroup(*row_groups.row_groups, *node));
		row_groups.batch_index += row_group.count > 0;
		row_groups.skipped_rows += row_group.count;
		if (can_match) {
			if (!is_task_open) {
				tasks.push_back({row_groups.batch_index});
			}
			tasks.back().row_groups.push_back(std::move(plan));
			is_task_open = !policy->finish_row_group();
		}
	}
	has_ended = true;
	RecordUses();
}

void EqualityPlan::RecordUses() const {
	vector<UsedEntry> entries;
	auto key_column = columns[filter.position].GetPrimaryIndex();
	for (auto &task : tasks) {
		for (auto &plan : task.row_groups) {
			if (!plan.index || (plan.ranges.size() == 1 && !plan.ranges[0].is_indexed)) {
				continue;
			}
			for (idx_t position = 0; position < columns.size(); position++) {
				if (position == filter.position || plan.copies[position]) {
					auto key = position == filter.position ? plan.index->key : plan.copies[position]->key;
					entries.push_back({key.high, key.low, plan.node.GetRowStart(),
					                   plan.node.GetRowStart() + plan.indexed_row_count, key_column,
					                   columns[position].GetPrimaryIndex()});
				}
			}
		}
	}
	if (!entries.empty()) {
		auto table_name = GetQualifiedName(input.bind_data->Cast<TableScanBindData>().table);
		(*TunedCatalog::FindCatalog(collection.GetAttached())->entry_usage)
		    ->record_uses(rust::String::lossy(table_name), {entries.data(), entries.size()});
	}
}

bool EqualityPlan::PlanRowGroup(RowGroupPlan &plan) {
	idx_t row_count = plan.node.GetNode().count;
	policy->use_scan(row_count);
	auto has_row_id_keys = columns[filter.position].IsRowIdColumn();
	std::optional<ContentKey> index_key;
	if (has_row_id_keys) {
		plan.indexed_row_count = row_count;
	} else if (index_key = FindIndex(plan, false); !index_key) {
		// A row group that is not in memory costs no request to the daemon.
		if (!CanScan(plan)) {
			return false;
		}
		index_key = FindIndex(plan, true);
	}
	auto is_indexed = (has_row_id_keys || (plan.index && plan.index->value)) && PlanIndexedRead(plan, index_key);
	if (!is_indexed) {
		plan.ranges = {{0, row_count, false}};
		policy->use_scan(row_count);
	}
	if ((plan.ranges.size() > 1 || !plan.ranges[0].is_indexed) && !CanScan(plan)) {
		return false;
	}
	if (index_key && !plan.index) {
		RequestBuild(plan, filter.position, *index_key);
	}
	indexed_count += is_indexed;
	is_indexed ? cache.RecordHits() : cache.RecordMisses();
	return true;
}

bool EqualityPlan::CanScan(RowGroupPlan &plan) {
	for (idx_t position = 0; position < columns.size(); position++) {
		if (!IsColumnLoaded(plan.node.GetNode(), position)) {
			// DuckDB's scan can skip the missing blocks.
			return ListScanBlocks(context, transaction, row_groups, scan_state, plan.node).GetBlocks().empty();
		}
	}
	return true;
}

ColumnKind EqualityPlan::GetColumnKind(RowGroup &row_group, idx_t position) const {
	auto column = columns[position].GetPrimaryIndex();
	// A bulk commit adds persistent columns that have no pointers.
	auto is_compressed = IsColumnStored(row_group, column) || row_group.GetRawColumnData(column).IsPersistent();
	auto has_many_values = position == filter.position && filter.distinct_count >= row_group.count;
	return {is_compressed, HasDictionary(types[position]), has_many_values};
}

bool EqualityPlan::IsColumnLoaded(RowGroup &row_group, idx_t position) const {
	MissingBlocks missing;
	ListRangeBlocks(row_group.GetRawColumnData(columns[position]), columns[position], {0, row_group.count}, missing);
	return missing.GetBlocks().empty();
}

std::optional<ContentKey> EqualityPlan::FindIndex(RowGroupPlan &plan, bool may_read) {
	auto &row_group = plan.node.GetNode();
	auto key = content_keys.FindKey(row_group, columns[filter.position].GetPrimaryIndex(), may_read);
	if (!key) {
		return std::nullopt;
	}
	auto can_grow = !key->is_stored && row_group.count < collection.GetRowGroupSize() &&
	                plan.node.GetRowStart() + row_group.count >= row_groups.max_row;
	plan.indexed_row_count =
	    can_grow ? count_indexable_rows(row_group.count, collection.GetRowGroupSize()) : row_group.count.load();
	if (plan.indexed_row_count == 0) {
		return std::nullopt;
	}
	key->key = ComputeIndexKey(key->key, plan.indexed_row_count);
	plan.index = cache.FindValue<EqualityEntry<RowIndex>>(key->key);
	return key;
}

bool EqualityPlan::PlanIndexedRead(RowGroupPlan &plan, const std::optional<ContentKey> &index_key) {
	auto &row_group = plan.node.GetNode();
	PlanRanges(plan);
	idx_t scanned_row_count = 0;
	for (auto &range : plan.ranges) {
		scanned_row_count += range.is_indexed ? 0 : range.end - range.start;
	}
	auto first_row = NumericCast<row_t>(plan.node.GetRowStart());
	auto match_count = plan.index
	                       ? GetPresentValue(plan.index->value)->count_matches(*filter.keys)
	                       : list_row_id_matches(*filter.keys, first_row, first_row + row_t(row_group.count)).size();
	policy->use_index(scanned_row_count, match_count);
	plan.copies.resize(columns.size());
	auto can_read = true;
	for (idx_t position = 0; match_count > 0 && position < columns.size(); position++) {
		if (position == filter.position || columns[position].IsRowIdColumn()) {
			continue;
		}
		auto key = index_key ? content_keys.FindKey(row_group, columns[position].GetPrimaryIndex()) : std::nullopt;
		auto kind = GetColumnKind(row_group, position);
		if (key && kind.is_compressed) {
			key->key = ComputeCopyKey(index_key->key, key->key);
			auto copy = cache.FindValue<EqualityEntry<ColumnCopy>>(key->key);
			if (copy && copy->value) {
				plan.copies[position] = std::move(copy);
				continue;
			}
			if (!copy && policy->needs_copy(kind)) {
				RequestBuild(plan, position, *key);
			}
		}
		policy->add_uncopied_column(kind);
		can_read = can_read && IsColumnLoaded(row_group, position);
	}
	return can_read && policy->should_use_index();
}

// The index has the key column's base data, so a vector in which that column has updates is scanned.
void EqualityPlan::PlanRanges(RowGroupPlan &plan) const {
	auto &row_group = plan.node.GetNode();
	auto add_range = [&](idx_t start, idx_t end, bool is_indexed) {
		if (!plan.ranges.empty() && plan.ranges.back().is_indexed == is_indexed) {
			plan.ranges.back().end = end;
		} else if (start < end) {
			plan.ranges.push_back({start, end, is_indexed});
		}
	};
	auto &key_column = columns[filter.position];
	if (key_column.IsRowIdColumn() || !HasReplayedUpdates(row_group, key_column.GetPrimaryIndex())) {
		add_range(0, plan.indexed_row_count, true);
	} else {
		auto &column = row_group.GetRawColumnData(key_column).Cast<StandardColumnData>();
		for (idx_t start = 0; start < plan.indexed_row_count; start += STANDARD_VECTOR_SIZE) {
			auto is_updated = HasUpdatesInVector(column, start / STANDARD_VECTOR_SIZE) ||
			                  HasUpdatesInVector(column.GetValidityData(), start / STANDARD_VECTOR_SIZE);
			add_range(start, MinValue<idx_t>(start + STANDARD_VECTOR_SIZE, plan.indexed_row_count), !is_updated);
		}
	}
	add_range(plan.indexed_row_count, row_group.count, false);
}

void EqualityPlan::RequestBuild(RowGroupPlan &plan, idx_t position, ContentKey key) {
	auto &row_group = plan.node.GetNode();
	if (policy->admit_build(key.key.low, GetColumnKind(row_group, position), plan.indexed_row_count,
	                        IsColumnLoaded(row_group, position))) {
		plan.builds.push_back({position, key.key});
	}
}

void EqualityPlan::BuildEntries(const RowGroupPlan &row_group) {
	for (auto [position, key] : row_group.builds) {
		auto kind = GetColumnKind(row_group.node.GetNode(), position);
		unique_lock<mutex> guard(lock);
		// A concurrent scan can have built it.
		if (cache.FindValue<ReusedValue>(key) || !policy->start_build(kind, row_group.indexed_row_count)) {
			continue;
		}
		guard.unlock();
		auto &column = row_group.node.GetNode().GetRawColumnData(columns[position]);
		auto index = position == filter.position ? nullptr : &*GetPresentValue(row_group.index->value);
		auto bytes = BuildEqualityEntry(context, cache, key, column, row_group.indexed_row_count, index);
		guard.lock();
		policy->finish_build(key.low, kind, row_group.indexed_row_count, bytes);
	}
}

} // namespace pailfs
