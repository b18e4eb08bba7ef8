#include "patches/adbc_streams.hpp"

namespace pailfs {
namespace {

atomic<void *> stock_chunk_conversion;

CheckedStream &GetCheckedStream(ArrowArrayStream *stream) {
	return *static_cast<CheckedStream *>(stream->private_data);
}

// Identifies the batch that represents an error. Its `private_data` is the CheckedStream.
void ReleaseErrorBatch(ArrowArray *batch) {
	batch->release = nullptr;
}

// The driver ignores the result of this function, but reports the error of a batch's conversion.
int ReadParameters(ArrowArrayStream *stream, ArrowArray *batch) {
	auto checked_stream = GetCheckedStream(stream).CreateArrowStream();
	if (checked_stream.get_next(&checked_stream, batch) != 0) {
		*batch = {};
		batch->release = ReleaseErrorBatch;
		batch->private_data = stream->private_data;
	}
	return 0;
}

duckdb_error_data ConvertChunk(duckdb_connection connection, ArrowArray *batch, duckdb_arrow_converted_schema schema,
                               duckdb_data_chunk *chunk) {
	if (!batch || batch->release != ReleaseErrorBatch) {
		return reinterpret_cast<decltype(&ConvertChunk)>(stock_chunk_conversion.load())(connection, batch, schema,
		                                                                                chunk);
	}
	auto &stream = *static_cast<CheckedStream *>(batch->private_data);
	stream.AbortTransaction(*reinterpret_cast<Connection *>(connection)->context);
	return duckdb_create_error_data(DUCKDB_ERROR_IO, stream.error_message.c_str());
}

} // namespace

ArrowArrayStream CheckedStream::CreateArrowStream() {
	ArrowArrayStream result {};
	result.private_data = this;
	result.get_schema = [](ArrowArrayStream *stream, ArrowSchema *schema) {
		auto &self = GetCheckedStream(stream);
		return self.RecordResult(self.source.get_schema(&self.source, schema));
	};
	result.get_next = [](ArrowArrayStream *stream, ArrowArray *batch) {
		return GetCheckedStream(stream).ReadBatch(*batch);
	};
	return result;
}

int64_t CheckedStream::PeekRowCount() {
	auto batch = make_uniq<ArrowArrayWrapper>();
	ReadBatch(batch->arrow_array);
	peeked_batch = std::move(batch);
	return peeked_batch->arrow_array.release ? peeked_batch->arrow_array.length : 0;
}

void CheckedStream::AbortTransaction(ClientContext &context) const {
	lock_guard<mutex> guard(GetContextLock(context));
	if (!context.transaction.IsAutoCommit()) {
		ValidChecker::Invalidate(context.ActiveTransaction(), error_message);
	}
}

int CheckedStream::ReadBatch(ArrowArray &batch) {
	if (auto owner = std::move(peeked_batch)) {
		batch = std::exchange(owner->arrow_array, {});
		return 0;
	}
	was_read = true;
	return RecordResult(source.get_next(&source, &batch));
}

int CheckedStream::RecordResult(int error_code) {
	if (error_code != 0) {
		auto message = source.get_last_error(&source);
		error_message = "pailfs: the Arrow stream has failed, so roll back; with autocommit, its earlier rows are "
		                "saved: " +
		                string(message ? message : strerror(error_code));
	}
	return error_code;
}

bool HasNumberedColumns(ArrowArrayStream &stream) {
	ArrowSchemaWrapper wrapper;
	auto &schema = wrapper.arrow_schema;
	return stream.get_schema(&stream, &schema) == 0 && !schema.metadata && schema.n_children > 0 &&
	       schema.children[0]->name && strcmp(schema.children[0]->name, "0") == 0;
}

void CheckParameterStream(ArrowArrayStream &stream) {
	if (stream.get_next == ReadParameters) {
		return;
	}
	stream = make_uniq<CheckedStream>(stream).release()->CreateArrowStream();
	stream.get_next = ReadParameters;
	stream.get_last_error = [](ArrowArrayStream *owner) { return GetCheckedStream(owner).error_message.c_str(); };
	stream.release = [](ArrowArrayStream *owner) {
		unique_ptr<CheckedStream> checked_stream(&GetCheckedStream(owner));
		checked_stream->source.release(&checked_stream->source);
		owner->release = nullptr;
	};
}

CallRedirection GetChunkConversionRedirection() {
	return {"duckdb_data_chunk_from_arrow", reinterpret_cast<void *>(ConvertChunk), &stock_chunk_conversion};
}

} // namespace pailfs
