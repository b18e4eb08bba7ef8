// The rows of a partial aggregate: their encoding, and the aggregation that produces and merges them.
//
// A row has its group values, and then the bytes of each aggregate's state. Only states without pointers qualify.
#pragma once

#include "common.hpp"
#include "duckdb/execution/aggregate_hashtable.hpp"
#include "duckdb/execution/operator/aggregate/ungrouped_aggregate_state.hpp"
#include "duckdb/planner/expression/bound_aggregate_expression.hpp"

namespace pailfs {

using Expressions = vector<unique_ptr<Expression>>;

inline rust::Slice<const uint8_t> GetSlice(const string &bytes) {
	return {const_data_ptr_cast(bytes.data()), bytes.size()};
}

// Whether RowEncoder supports `type`.
bool IsFlatType(const LogicalType &type);

// Appends the exact values of a chunk's rows to a string.
class RowEncoder {
public:
	explicit RowEncoder(DataChunk &chunk);
	void AppendRow(idx_t row, string &bytes) const;

private:
	vector<PhysicalType> types;
	unsafe_unique_array<UnifiedVectorFormat> columns;
};

// Whether the state of `call` can be copied as bytes, and its result does not depend on the order of the rows.
bool IsSplittable(const BoundAggregateExpression &call);

// Returns an aggregate with the result of `call`, whose argument `state` is a BLOB with a state of `call`.
unique_ptr<Expression> CreateMergeCall(const BoundAggregateExpression &call, unique_ptr<Expression> state);

struct PartialLayout {
	// Returns the group types, and a BLOB for each state.
	vector<LogicalType> GetRowTypes() const;
	// Fills the empty chunk `rows` from the start of `bytes`, to which it then refers. Returns the other bytes.
	rust::Slice<const uint8_t> DecodeRows(rust::Slice<const uint8_t> bytes, DataChunk &rows) const;

	vector<LogicalType> group_types;
	vector<idx_t> state_sizes;
};

// Aggregates chunks that have the groups, and then the payload to which `calls` refer: their arguments in order, and
// after those any other columns.
class PartialAggregator {
public:
	PartialAggregator(ClientContext &context, const PartialLayout &layout, const Expressions &calls,
	                  const vector<LogicalType> &input_types);

	void AddChunk(DataChunk &input);
	idx_t CountGroups() const;
	// Returns the size of the hash table's rows, with their strings.
	idx_t CountRowBytes() const;
	// Appends the encoded rows to `bytes`, and starts again.
	void TakeRows(string &bytes);

private:
	struct Ungrouped {
		GlobalUngroupedAggregateState global;
		LocalUngroupedAggregateState local;
		UngroupedAggregateExecuteState executor;
		Ungrouped(ClientContext &context, const Expressions &calls, const vector<LogicalType> &types);
	};

	const PartialLayout &layout;
	vector<column_t> group_columns;
	vector<column_t> payload_columns;
	DataChunk groups;
	DataChunk payload;
	DataChunk scanned_groups;
	// Exactly one of these two is set.
	unique_ptr<GroupedAggregateHashTable> table;
	unique_ptr<Ungrouped> ungrouped;
};

} // namespace pailfs
