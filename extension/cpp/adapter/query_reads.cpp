#include "adapter/query_reads.hpp"

#include "common/cancellation.hpp"
#include "duckdb/execution/expression_executor_state.hpp"
#include "duckdb/main/client_context_state.hpp"

namespace pailfs {
namespace {

struct ReadTotals {
	uint64_t read_count = 0;
	uint64_t read_bytes = 0;
	uint64_t miss_count = 0;
	uint64_t wait_microseconds = 0;
};

struct QueryReads : ClientContextState {
	static QueryReads &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<QueryReads>("pailfs_query_reads");
	}
	void QueryBegin(ClientContext &) override {
		lock_guard<mutex> guard(lock);
		previous = std::exchange(current, {});
	}

	mutex lock;
	ReadTotals current;
	ReadTotals previous;
};

Value DescribeReads(const ReadTotals &totals) {
	return Value::STRUCT(
	    {{"read_count", Value::UBIGINT(totals.read_count)},
		 {"read_bytes", Value::UBIGINT(totals.read_bytes)},
		 {"miss_count", Value::UBIGINT(totals.miss_count)},
		 {"wait_seconds", Value::DOUBLE(double(totals.wait_microseconds) / Interval::MICROS_PER_SEC)}});
}

} // namespace

void RegisterQueryReads(ClientContext &context) {
	QueryReads::Get(context);
}

void RecordQueryRead(uint64_t byte_count, bool is_miss, uint64_t microseconds) noexcept {
	auto context = FindRunningContext();
	if (!context) {
		return;
	}
	auto &reads = QueryReads::Get(*context);
	lock_guard<mutex> guard(reads.lock);
	reads.current.read_count++;
	reads.current.read_bytes += byte_count;
	if (is_miss) {
		reads.current.miss_count++;
		reads.current.wait_microseconds += microseconds;
	}
}

ScalarFunction CreateQueryReadsFunction() {
	auto callback = [](DataChunk &input, ExpressionState &state, Vector &result) {
		auto &reads = QueryReads::Get(state.GetContext());
		lock_guard<mutex> guard(reads.lock);
		for (idx_t row = 0; row < input.size(); row++) {
			result.SetValue(row, DescribeReads(reads.previous));
		}
	};
	ScalarFunction function(Identifier("pailfs_last_query_reads"), {}, DescribeReads({}).type(), callback);
	function.SetVolatile();
	return function;
}

} // namespace pailfs
