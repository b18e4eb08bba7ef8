#include "reuse/cte_buffers.hpp"

#include "duckdb/parallel/pipeline_broadcast_exchange.hpp"

namespace pailfs {
namespace {

PhysicalCTEConsumerSource &GetSource(PhysicalColumnDataScan &scan) {
	return scan.cte_source->Cast<PhysicalCTEConsumerSource>();
}

} // namespace

CteBuffers::CteBuffers(PhysicalCTE &cte)
    : cte(cte), types(cte.working_table->Types()), source_order(cte.exchange->SourceOrder()) {
	for (const PhysicalOperator &scan : cte.cte_scans) {
		scans.push_back(const_cast<PhysicalOperator &>(scan).Cast<PhysicalColumnDataScan>());
	}
}

void CteBuffers::CreateBuffers(ClientContext &context) {
	cte.working_table = make_shared_ptr<ColumnDataCollection>(context, types);
	cte.exchange = make_shared_ptr<PipelineBroadcastExchange>(
	    context, types, PipelineBroadcastExchangeCompletionMode::STOP_WHEN_UNCONSUMED, source_order,
	    cte.use_batch_index);
	for (PhysicalColumnDataScan &scan : scans) {
		scan.collection = cte.working_table.get();
		GetSource(scan).exchange = cte.exchange;
		GetSource(scan).consumer_idx = cte.exchange->RegisterConsumer();
	}
}

void CteBuffers::DestroyBuffers() {
	for (PhysicalColumnDataScan &scan : scans) {
		scan.collection = nullptr;
		GetSource(scan).exchange.reset();
	}
	cte.exchange.reset();
	cte.working_table.reset();
}

} // namespace pailfs
