#include "reuse/result_rows.hpp"

#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/common/serializer/binary_serializer.hpp"
#include "duckdb/execution/operator/helper/physical_result_sink.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/prepared_statement_data.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/operator/logical_extension_operator.hpp"
#include "pailfs-extension/src/reuse/results/bridge.rs.h"
#include "reuse/key_writer.hpp"

namespace pailfs {
namespace {

constexpr const char *OPERATOR_NAME = "PAILFS_REUSED_RESULT";
// A chunk that is this many times larger than a recording may be is not even copied.
constexpr idx_t MAX_SIZE_RATIO = 8;

// A payload is an object with the names and types, and then one object for each chunk.
template <class FUNCTION>
string SerializeObject(FUNCTION write_properties) {
	MemoryStream stream;
	BinarySerializer serializer(stream, GetLatestSerialization());
	serializer.Begin();
	write_properties(serializer);
	serializer.End();
	return {const_char_ptr_cast(stream.GetData()), stream.GetPosition()};
}

string SerializeChunk(const DataChunk &chunk) {
	if (chunk.GetDataSize() > MAX_SIZE_RATIO * get_max_recorded_bytes()) {
		return "";
	}
	// Drops the list elements and dictionary entries that no row refers to.
	DataChunk copy;
	copy.Initialize(Allocator::DefaultAllocator(), chunk.GetTypes(), chunk.size());
	copy.Append(chunk);
	return SerializeObject([&](Serializer &serializer) {
		serializer.WriteProperty<idx_t>(100, "row_count", copy.size());
		serializer.WriteList(101, "columns", copy.ColumnCount(), [&](Serializer::List &list, idx_t index) {
			list.WriteObject([&](Serializer &object) { copy.data[index].Serialize(object, false); });
		});
	});
}

void DeserializeChunk(MemoryStream &stream, DataChunk &chunk) {
	BinaryDeserializer deserializer(stream);
	deserializer.Begin();
	auto row_count = deserializer.ReadProperty<idx_t>(100, "row_count");
	deserializer.ReadList(101, "columns", [&](Deserializer::List &list, idx_t index) {
		list.ReadObject([&](Deserializer &object) { chunk.data[index].Deserialize(object, row_count); });
	});
	deserializer.End();
	chunk.SetChildCardinality(row_count);
}

class RecordingSink : public PhysicalResultSink {
public:
	RecordingSink(PreparedStatementData &data, ResultOrdering ordering, ResultReceiver receiver)
	    : PhysicalResultSink(*data.physical_plan, data, ordering), receiver(std::move(receiver)) {
	}

	SinkResultType Sink(ExecutionContext &context, DataChunk &chunk, OperatorSinkInput &input) const override {
		auto result = PhysicalResultSink::Sink(context, chunk, input);
		// A blocked call is repeated with the same chunk.
		if (result != SinkResultType::BLOCKED && chunk.size() > 0 && !is_abandoned) {
			auto is_ordered = ordering == ResultOrdering::BATCH_INDEX_ORDERED;
			auto batch_index = is_ordered ? input.local_state.partition_info.batch_index.GetIndex() : 0;
			AppendBytes(batch_index + 1, [&] { return SerializeChunk(chunk); });
		}
		return result;
	}

	SinkFinalizeType Finalize(Pipeline &pipeline, Event &event, ClientContext &context,
	                          OperatorSinkFinalizeInput &input) const override {
		AppendBytes(0, [&] {
			return SerializeObject([&](Serializer &serializer) {
				serializer.WriteProperty(100, "names", names);
				serializer.WriteProperty(101, "types", types);
			});
		});
		// The pipelines of a cancelled query can end early.
		if (!is_abandoned && !context.IsInterrupted()) {
			string payload;
			for (auto &part : parts) {
				payload += part.second;
			}
			receiver(payload);
		}
		return PhysicalResultSink::Finalize(pipeline, event, context, input);
	}

private:
	// `serialize` returns an empty text, or throws, if the result cannot be recorded.
	template <class FUNCTION>
	void AppendBytes(idx_t part_index, FUNCTION serialize) const {
		string bytes;
		try {
			bytes = serialize();
		} catch (std::exception &) {
			bytes.clear();
		}
		lock_guard<mutex> guard(lock);
		total_bytes += bytes.size();
		if (!bytes.empty() && total_bytes <= get_max_recorded_bytes()) {
			parts[part_index] += bytes;
		} else if (!is_abandoned.exchange(true)) {
			parts.clear();
			receiver("");
		}
	}

	const ResultReceiver receiver;
	mutable atomic<bool> is_abandoned {false};
	mutable mutex lock;
	// The names and types, and then the chunks of each batch.
	mutable std::map<idx_t, string> parts;
	mutable idx_t total_bytes = 0;
};

struct CollectorFactory {
	unique_ptr<PhysicalOperator> operator()(ClientContext &context, PreparedStatementData &data) const {
		auto stock_sink = PhysicalResultCollector::GetResultCollector(context, data);
		auto sink = make_uniq<RecordingSink>(data, static_cast<PhysicalResultSink &>(*stock_sink).ordering, receiver);
		// DuckDB calls a copy of this object.
		CancelRecording(context);
		return std::move(sink);
	}

	ResultReceiver receiver;
};

struct RecordedRows {
	rust::Slice<const uint8_t> chunks;
	std::shared_ptr<const void> owner;
	InsertionOrderPreservingMap<string> origin;
};

MemoryStream CreateStream(rust::Slice<const uint8_t> bytes) {
	return MemoryStream(const_cast<data_ptr_t>(bytes.data()), bytes.size());
}

struct ScanPosition : GlobalSourceState {
	explicit ScanPosition(rust::Slice<const uint8_t> chunks) : stream(CreateStream(chunks)) {
	}
	MemoryStream stream;
};

struct PhysicalReusedResult : PhysicalOperator {
	PhysicalReusedResult(PhysicalPlan &plan, vector<LogicalType> types, RecordedRows rows)
	    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, std::move(types), 1), rows(std::move(rows)) {
	}
	string GetName() const override {
		return OPERATOR_NAME;
	}
	InsertionOrderPreservingMap<string> ParamsToString() const override {
		return rows.origin;
	}
	bool IsSource() const override {
		return true;
	}
	OrderPreservationType SourceOrder() const override {
		return OrderPreservationType::FIXED_ORDER;
	}
	unique_ptr<GlobalSourceState> GetGlobalSourceState(ClientContext &) const override {
		return make_uniq<ScanPosition>(rows.chunks);
	}
	SourceResultType GetDataInternal(ExecutionContext &, DataChunk &chunk, OperatorSourceInput &input) const override {
		auto &stream = input.global_state.Cast<ScanPosition>().stream;
		if (stream.GetPosition() < rows.chunks.size()) {
			DeserializeChunk(stream, chunk);
		}
		return stream.GetPosition() < rows.chunks.size() ? SourceResultType::HAVE_MORE_OUTPUT
		                                                 : SourceResultType::FINISHED;
	}

	const RecordedRows rows;
};

struct LogicalReusedResult : LogicalExtensionOperator {
	string GetName() const override {
		return OPERATOR_NAME;
	}
	bool RequireOptimizer() const override {
		return false;
	}
	bool SupportSerialization() const override {
		return false;
	}
	vector<ColumnBinding> GetColumnBindings() override {
		return GenerateColumnBindings(table_index, result_types.size());
	}
	void ResolveTypes() override {
		types = result_types;
	}
	PhysicalOperator &CreatePlan(ClientContext &, PhysicalPlanGenerator &planner) override {
		return planner.Make<PhysicalReusedResult>(result_types, std::move(rows));
	}

	TableIndex table_index;
	vector<LogicalType> result_types;
	RecordedRows rows;
};

} // namespace

void RecordNextResult(ClientContext &context, ResultReceiver receiver) {
	ClientConfig::GetConfig(context).get_result_collector = CollectorFactory {std::move(receiver)};
}

void CancelRecording(ClientContext &context) {
	auto &factory = ClientConfig::GetConfig(context).get_result_collector;
	if (factory.target<CollectorFactory>()) {
		factory = nullptr;
	}
}

BoundStatement BindRecordedResult(Binder &binder, rust::Slice<const uint8_t> payload, std::shared_ptr<const void> owner,
                                  InsertionOrderPreservingMap<string> origin) {
	BoundStatement statement;
	auto stream = CreateStream(payload);
	BinaryDeserializer deserializer(stream);
	deserializer.Begin();
	deserializer.ReadProperty(100, "names", statement.names);
	deserializer.ReadProperty(101, "types", statement.types);
	deserializer.End();
	auto plan = make_uniq<LogicalReusedResult>();
	plan->table_index = binder.GenerateTableIndex();
	plan->result_types = statement.types;
	plan->rows = {{payload.data() + stream.GetPosition(), payload.size() - stream.GetPosition()},
	              std::move(owner),
	              std::move(origin)};
	statement.plan = std::move(plan);
	return statement;
}

} // namespace pailfs
