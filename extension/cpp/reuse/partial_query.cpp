#include "reuse/partial_query.hpp"

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/expression/bound_comparison_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/storage/table/scan_state.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "reuse/settings_version.hpp"
#include "reuse/vector_bounds.hpp"
#include "reuse/vector_keys.hpp"
#include "tuning/zone_filters.hpp"

namespace pailfs {
namespace {

// A window has one bit of a mask.
constexpr idx_t MAX_WINDOW_COUNT = 64;
// One execution's new partials take at most this part of the cache.
constexpr idx_t BUDGET_DIVISOR = 4;

// Keeps the first exception of a call from Rust, through which it must not pass.
class ErrorKeeper {
public:
	// Returns an empty result after an error.
	template <class FUNCTION>
	auto Run(FUNCTION function) const -> decltype(function()) {
		try {
			return error ? decltype(function())() : function();
		} catch (...) {
			error = std::current_exception();
			return decltype(function())();
		}
	}
	void RethrowError() const {
		if (error) {
			std::rethrow_exception(error);
		}
	}

private:
	mutable std::exception_ptr error;
};

struct CachedPage : ReusedValue {
	explicit CachedPage(rust::Box<PartialPage> page) : page(std::move(page)) {
	}
	rust::Box<PartialPage> page;
};

class CacheStore : public PartialStore, public ErrorKeeper {
public:
	CacheStore(ClientContext &context, const PartialQuery &query)
	    : cache(*context.db, Lever::PARTIALS), context(context), query(query) {
	}

	rust::Box<PartialPage> FindPage(ReuseKey key) const override {
		auto value = cache.FindValue<CachedPage>(key);
		return value ? value->page->clone_page() : create_partial_page();
	}
	void InsertPage(ReuseKey key, rust::Box<PartialPage> page, size_t bytes) const override {
		Run([&] { cache.InsertValue(key, std::make_shared<CachedPage>(std::move(page)), bytes); });
	}
	std::unique_ptr<std::string> MergeRows(rust::Slice<const uint8_t> bytes) const override {
		return Run([&] {
			context.InterruptCheck();
			if (!merger) {
				rows.Initialize(context, query.layout.GetRowTypes());
				merger.emplace(context, query.layout, query.merge_calls, rows.GetTypes());
			}
			while (!bytes.empty()) {
				rows.Reset();
				bytes = query.layout.DecodeRows(bytes, rows);
				merger->AddChunk(rows);
			}
			auto merged = std::make_unique<std::string>();
			merger->TakeRows(*merged);
			return merged;
		});
	}

	const ReuseCache cache;

private:
	ClientContext &context;
	const PartialQuery &query;
	mutable DataChunk rows;
	mutable std::optional<PartialAggregator> merger;
};

class ScannedTable : public PartialSource, public ErrorKeeper {
public:
	ScannedTable(ClientContext &context, TableFunctionInitInput &input, ZoneReader &reader,
	             const vector<RangeFilter> &windows, const ReuseCache &cache)
	    : context(context), reader(reader), filters(context, reader, input), windows(windows), cache(cache),
	      content_keys(ContentKeys::FindKeys(reader.collection.GetAttached())),
	      transaction(DuckTransaction::Get(context, reader.collection.GetAttached())) {
	}

	bool CheckSpan(size_t id, uint64_t &undecided) const override {
		return Run([&] {
			context.InterruptCheck();
			auto span = reader.zones.get_span(id);
			auto find_statistics = [&](const StorageIndex &column) {
				return reader.FindBounds(id, column, span.first_zone == span.end_zone);
			};
			return filters.CanMatchSpan(id, span) && CheckWindows(undecided, find_statistics);
		});
	}
	bool CheckRowGroup(uint64_t index, uint64_t &undecided) const override {
		auto find_statistics = [&](const StorageIndex &column) {
			return reader.GetNode(index).GetNode().GetStatistics(column);
		};
		return Run([&] { return CheckWindows(undecided, find_statistics); });
	}
	void CheckVectors(uint64_t index, rust::Slice<const ReuseKey> keys,
	                  rust::Slice<VectorVerdict> verdicts) const override {
		Run([&] {
			auto undecided = verdicts[0].windows;
			for (idx_t window = 0; window < windows.size(); window++) {
				auto &filter = windows[window];
				auto bounds = undecided >> window & 1
				                  ? VectorBounds::FindBounds(context, cache, reader.GetNode(index).GetNode(),
				                                             filter.column, keys.at(filter.position))
				                  : nullptr;
				if (bounds) {
					CheckVectorRange(window, *bounds, verdicts, 0, verdicts.size());
				}
			}
		});
	}
	rust::Vec<uint64_t> ListRowGroups(size_t zone, bool is_edge) const override {
		return Run([&] {
			rust::Vec<uint64_t> indexes;
			auto span = reader.zones.get_span(zone);
			auto split = filters.FindSplit(zone);
			filters.RecordUse(zone, is_edge && !split);
			if (!split) {
				for (auto index = span.first_row_group; index < span.end_row_group; index++) {
					indexes.push_back(index);
				}
				return indexes;
			}
			for (auto &[offset, statistics] : split->statistics->extremes) {
				if (filters.CanMatchValues(split->column, statistics)) {
					reader.zones.record_extreme(zone, split->column, offset);
					indexes.push_back(span.first_row_group + offset);
				}
			}
			return indexes;
		});
	}
	uint64_t CountRowGroups() const override {
		return Run([&] { return reader.tree->GetSegmentCount(); });
	}
	void GetRows(uint64_t index, uint64_t &first_row, uint64_t &end_row) const override {
		Run([&] {
			auto &node = reader.GetNode(index);
			first_row = node.GetRowStart();
			end_row = first_row + node.GetNode().count;
		});
	}
	bool ReadKeys(uint64_t index, size_t column, ColumnKeys &keys) const override {
		return Run([&] {
			auto &row_group = reader.GetNode(index).GetNode();
			if (column == get_deletes_column(reader.zones)) {
				keys.exceptions = DigestVisibleRows(row_group);
				return true;
			}
			auto stored_keys = content_keys ? FindStoredKeys(*content_keys, cache, row_group, column) : std::nullopt;
			if (stored_keys) {
				keys = std::move(*stored_keys);
			}
			return stored_keys.has_value();
		});
	}

private:
	template <class FUNCTION>
	bool CheckWindows(uint64_t &undecided, FUNCTION find_statistics) const {
		for (idx_t index = 0; index < windows.size(); index++) {
			auto bit = uint64_t(1) << index;
			auto statistics = undecided & bit ? find_statistics(windows[index].column) : nullptr;
			auto verdict = statistics ? windows[index].CheckStatistics(context, *statistics) : Verdict::UNDECIDED;
			if (verdict == Verdict::NO_ROW_PASSES) {
				return false;
			}
			undecided &= verdict == Verdict::ALL_ROWS_PASS ? ~bit : ~uint64_t(0);
		}
		return true;
	}

	// Bisects the vectors from `first` to before `end` until `bounds` decide the window.
	void CheckVectorRange(idx_t window, const VectorBounds &bounds, rust::Slice<VectorVerdict> verdicts, idx_t first,
	                      idx_t end) const {
		auto &type = reader.collection.GetTypes()[windows[window].column.GetPrimaryIndex()];
		auto verdict = windows[window].CheckStatistics(context, bounds.MergeVectors(type, first, end));
		if (verdict != Verdict::UNDECIDED) {
			for (auto index = first; index < end; index++) {
				verdicts[index].can_match &= verdict == Verdict::ALL_ROWS_PASS;
				verdicts[index].windows &= ~(uint64_t(1) << window);
			}
		} else if (end - first > 1) {
			CheckVectorRange(window, bounds, verdicts, first, (first + end) / 2);
			CheckVectorRange(window, bounds, verdicts, (first + end) / 2, end);
		}
	}

	// Returns a key for each vector with deletes. It is the same before and after a checkpoint has stored them.
	rust::Vec<VectorKey> DigestVisibleRows(RowGroup &row_group) const {
		rust::Vec<VectorKey> keys;
		idx_t row_count = row_group.count;
		if (row_group.GetVisibleRowCount(transaction) == row_count) {
			return keys;
		}
		for (idx_t vector = 0; vector * STANDARD_VECTOR_SIZE < row_count; vector++) {
			auto size = MinValue<idx_t>(STANDARD_VECTOR_SIZE, row_count - vector * STANDARD_VECTOR_SIZE);
			auto count = row_group.GetSelVector(ScanOptions(transaction), vector, visible, size);
			if (count == size) {
				continue;
			}
			std::array<uint8_t, STANDARD_VECTOR_SIZE / 8> mask {};
			for (idx_t index = 0; index < count; index++) {
				auto row = visible.get_index(index);
				mask[row / 8] |= 1 << row % 8;
			}
			keys.push_back({vector, compute_reuse_key({mask.data(), mask.size()})});
		}
		return keys;
	}

	ClientContext &context;
	ZoneReader &reader;
	mutable ZoneFilters filters;
	const vector<RangeFilter> &windows;
	const ReuseCache &cache;
	const std::optional<ContentKeys> content_keys;
	const TransactionData transaction;
	mutable SelectionVector visible {STANDARD_VECTOR_SIZE};
};

// Returns the filters that the join of `input` amounts to, or none. `row` is its only row, or empty.
vector<RangeFilter> ConvertBounds(ClientContext &context, const JoinedInput &input, const vector<Value> &row) {
	vector<RangeFilter> filters;
	for (auto &bound : input.bounds) {
		if (row.empty()) {
			return {};
		}
		auto operand = bound.value->Copy();
		ExpressionIterator::VisitExpressionMutable<BoundReferenceExpression>(
		    operand, [&](BoundReferenceExpression &reference, unique_ptr<Expression> &slot) {
			    slot = make_uniq<BoundConstantExpression>(row[reference.Index()]);
		    });
		Value value;
		if (!ExpressionExecutor::TryEvaluateScalar(context, *operand, value) || value.IsNull()) {
			return {};
		}
		auto condition = BoundComparisonExpression::Create(bound.comparison, bound.operand.expression->Copy(),
		                                                   make_uniq<BoundConstantExpression>(std::move(value)));
		filters.emplace_back(bound.operand.position, bound.operand.column, *condition, false);
	}
	return filters;
}

} // namespace

ReuseKey PartialQuery::SeparateWindows(ClientContext &context, ZoneReader &reader, bool may_read, ReuseKey base_key,
                                       const vector<RangeFilter> &filters, vector<RangeFilter> &windows) {
	KeyWriter key;
	key.WriteKey(base_key);
	std::set<idx_t> positions_without_null;
	for (auto &filter : filters) {
		auto is_window = windows.size() < MAX_WINDOW_COUNT && filter.IsWindow(context, reader, may_read);
		if (!is_window) {
			key.WriteKey(filter.key);
			continue;
		}
		windows.push_back(filter);
		if (filter.rejects_null) {
			positions_without_null.insert(filter.position);
		}
	}
	for (auto position : positions_without_null) {
		key.WriteKey({0, position});
	}
	return key.ComputeKey();
}

std::optional<vector<ScanRange>> PartialQuery::SelectRanges(ClientContext &context, TableFunctionInitInput &input,
                                                            ZoneReader &reader) {
	KeyWriter key;
	key.WriteKey(fragment_key);
	key.WriteSettings(context);
	auto filters = range_filters;
	for (auto &joined : joined_inputs) {
		// In DuckDB 2.0, every join has read its build side by now. So this one has too many rows.
		if (!joined.rows) {
			return std::nullopt;
		}
		auto bounds = ConvertBounds(context, joined, joined.rows->only_row);
		key.WriteNumber(bounds.size());
		key.WriteKey(bounds.empty() ? joined.rows->digest : ReuseKey {});
		filters.insert(filters.end(), bounds.begin(), bounds.end());
	}
	vector<RangeFilter> windows;
	auto query_key = SeparateWindows(context, reader, true, key.ComputeKey(), filters, windows);
	std::vector<ReuseKey> window_keys;
	for (auto &window : windows) {
		window_keys.push_back(window.key);
		key.WriteKey(window.key);
	}
	key.WriteKey(query_key);
	CacheStore store(context, *this);
	ScannedTable table(context, input, reader, windows, store.cache);
	PartialRequest request {query_key, store.cache.CountRequest(key.ComputeKey()) > 1,
	                        GetReuseLimit(*context.db) / BUDGET_DIVISOR};
	auto selection =
	    select_partials(request, {columns.data(), columns.size()}, {window_keys.data(), window_keys.size()},
		                reader.zones, table, store, *admission->state);
	table.RethrowError();
	if (GetSettingsVersion(context) != settings_version) {
		return std::nullopt;
	}
	store.cache.RecordHits(selection->count_reused());
	store.cache.RecordMisses(selection->count_scanned());
	vector<ScanRange> ranges;
	for (auto &[index, first_row, end_row] : selection->list_ranges()) {
		auto &node = reader.GetNode(index);
		ranges.push_back({node, {first_row - node.GetRowStart(), end_row - node.GetRowStart()}});
	}
	execution = make_uniq<rust::Box<PartialExecution>>(std::move(selection));
	return ranges;
}

void PartialQuery::EnsureExecution(ClientContext &context) {
	if (!execution) {
		auto budget_bytes = GetReuseLimit(*context.db) / BUDGET_DIVISOR;
		execution = make_uniq<rust::Box<PartialExecution>>(create_unselected_execution(budget_bytes));
	}
}

rust::Vec<uint8_t> PartialQuery::FinishExecution(ClientContext &context, bool has_all_input) const {
	CacheStore store(context, *this);
	auto may_record = has_all_input && GetSettingsVersion(context) == settings_version;
	auto rows = (*execution)->finish_scan(store, *admission->state, may_record);
	store.RethrowError();
	return rows;
}

} // namespace pailfs
