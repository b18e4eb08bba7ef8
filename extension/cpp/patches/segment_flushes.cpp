#include "patches/segment_flushes.hpp"

#include "common/thread_values.hpp"
#include "common/volume_files.hpp"
#include "duckdb/storage/checkpoint/string_checkpoint_state.hpp"
#include "duckdb/storage/statistics/numeric_stats.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/storage/table/column_checkpoint_state.hpp"
#include "duckdb/storage/table/column_data_checkpointer.hpp"
#include "patches/wrong_statistics.hpp"

namespace pailfs {
namespace {

bool HasOverflowBlocks(ColumnSegment &segment) {
	return segment.GetType().InternalType() == PhysicalType::VARCHAR &&
	       !segment.GetSegmentState()->Cast<UncompressedStringSegmentState>().GetOnDiskBlocks().empty();
}

// Passes a compression function's segments to `target`.
class SegmentForwarder : public ColumnCheckpointState {
public:
	explicit SegmentForwarder(ColumnCheckpointState &target)
	    : ColumnCheckpointState(target.row_group, target.GetResultColumn(), target.GetPartialBlockManager()),
	      target(target) {
	}

	void FlushSegmentInternal(unique_ptr<ColumnSegment> segment, idx_t segment_size) override {
		auto block_size = partial_block_manager.GetBlockManager().GetBlockSize();
		if (segment->GetBlockSize() != block_size && HasOverflowBlocks(*segment)) {
			target.FlushSegmentInternal(std::move(segment), block_size);
			return;
		}
		auto &statistics = segment->GetStatsMutable();
		if (segment->count == 0 || !HasOnlyNans(statistics)) {
			target.FlushSegmentInternal(std::move(segment), segment_size);
			return;
		}
		// The statistics are not constant for the duration of the flush.
		auto minimum = NumericStats::Min(statistics);
		auto column_statistics = target.global_stats->ToUnique();
		column_statistics->Merge(statistics);
		NumericStats::SetMin(statistics, Value::MinimumValue(statistics.GetType()));
		target.FlushSegmentInternal(std::move(segment), segment_size);
		NumericStats::SetMin(statistics, minimum);
		NumericStats::SetMin(target.data_pointers.back().statistics, minimum);
		target.global_stats = std::move(column_statistics);
	}

private:
	ColumnCheckpointState &target;
};

template <CompressionType METHOD, PhysicalType TYPE>
struct CompressionWrapper {
	static unique_ptr<CompressionState> InitializeCompression(ColumnDataCheckpointData &data,
	                                                          unique_ptr<AnalyzeState> analysis) {
		if (HasPailfsStorage(data.GetStorageManager().GetAttached())) {
			// A thread finishes the compression of a column before it starts another.
			auto &forwarder = GetThreadValue<unique_ptr<SegmentForwarder>, CompressionWrapper>();
			forwarder = make_uniq<SegmentForwarder>(data.GetCheckpointState());
			data = ColumnDataCheckpointData(*forwarder, data.GetColumnData(), data.GetDatabase(), data.GetRowGroup(),
			                                data.GetStorageManager());
		}
		return stock_function.load()(data, std::move(analysis));
	}

	static void WrapFunction(DBConfig &config) {
		auto &function = const_cast<CompressionFunction &>(config.GetCompressionFunction(METHOD, TYPE).get());
		if (function.init_compression != InitializeCompression) {
			stock_function = function.init_compression;
			function.init_compression = InitializeCompression;
		}
	}

	static inline std::atomic<compression_init_compression_t> stock_function;
};

template <CompressionType... METHODS>
void WrapMethods(DBConfig &config) {
	(CompressionWrapper<METHODS, PhysicalType::FLOAT>::WrapFunction(config), ...);
	(CompressionWrapper<METHODS, PhysicalType::DOUBLE>::WrapFunction(config), ...);
}

} // namespace

void InterceptSegmentFlushes(DatabaseInstance &instance) {
	CompressionWrapper<CompressionType::COMPRESSION_UNCOMPRESSED, PhysicalType::VARCHAR>::WrapFunction(instance.config);
	WrapMethods<CompressionType::COMPRESSION_UNCOMPRESSED, CompressionType::COMPRESSION_RLE,
	            CompressionType::COMPRESSION_ALP, CompressionType::COMPRESSION_ALPRD>(instance.config);
}

} // namespace pailfs
