#include "writer/drained_result.hpp"

#include "duckdb/execution/operator/helper/physical_result_collector.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/retained_result_collection.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// It is in no pipeline. The executor only asks it for the result.
struct BufferCollector : PhysicalResultCollector {
	BufferCollector(ClientContext &context, PreparedStatementData &statement)
	    : PhysicalResultCollector(*statement.physical_plan, statement), context(context) {
		sink_state = make_uniq<GlobalSinkState>();
	}

	unique_ptr<QueryResult> GetResult(GlobalSinkState &) const override {
		auto buffer = context.GetExecutor().GetResultBuffer();
		if (!buffer->Format().Is<ChunkFormat>()) {
			throw TransactionException(
			    "pailfs: this result was idle, and can now only be streamed; run the query again");
		}
		auto rows = buffer->Format().CreateCollection(context, buffer->FormatState(), buffer->FormatContext());
		while (auto unit = buffer->Scan()) {
			rows->Append(*unit->Cast<ChunkUnit>().chunk, 0);
		}
		rows->Finalize();
		return make_uniq<QueryResult>(statement_type, properties, types, names, std::move(rows), buffer->SharedFormat(),
		                              buffer->SharedFormatState(), context.GetClientProperties());
	}
	bool IsStreaming() const override {
		return true;
	}

	ClientContext &context;
};

struct CollectorState : ClientContextState {
	void QueryEnd() override {
		collector.reset();
	}
	unique_ptr<BufferCollector> collector;
};

} // namespace

void EnableLateMaterialization(ClientContext &context) {
	auto state = context.registered_state->GetOrCreate<CollectorState>("pailfs_buffer_collector");
	state->collector = make_uniq<BufferCollector>(context, *GetActiveQuery(context)->prepared);
	GetRootOperator(context.GetExecutor()) = state->collector.get();
}

} // namespace pailfs
