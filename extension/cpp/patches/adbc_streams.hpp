// Reports the error of an Arrow stream that is bound to an ADBC statement. DuckDB's driver takes it for the stream's
// end.
//
// Reproduction: journal/duckdb-faults/adbc_ignores_stream_error.py
#pragma once

#include "common/adbc_statements.hpp"
#include "common/host_calls.hpp"
#include "duckdb/common/arrow/arrow_wrapper.hpp"

namespace pailfs {

// Forwards the calls of the driver to `source`, and records its error. Does not release `source`.
class CheckedStream {
public:
	explicit CheckedStream(const ArrowArrayStream &source) : source(source) {
	}

	// The result is valid while this object is.
	ArrowArrayStream CreateArrowStream();
	// Returns the row count of the next batch, which stays unread.
	int64_t PeekRowCount();
	// Aborts the open transaction of `context` with `error_message`.
	void AbortTransaction(ClientContext &context) const;

	ArrowArrayStream source;
	string error_message;
	bool was_read = false;

private:
	int ReadBatch(ArrowArray &batch);
	int RecordResult(int error_code);

	unique_ptr<ArrowArrayWrapper> peeked_batch;
};

// Returns whether `stream` has the schema that Python's cursor gives to a sequence of parameters. It names them by
// their indexes, and unlike pandas adds no metadata.
bool HasNumberedColumns(ArrowArrayStream &stream);

// Makes an error of `stream`, which is bound as parameters, fail the driver's execution.
void CheckParameterStream(ArrowArrayStream &stream);

// Must precede the first call of CheckParameterStream.
CallRedirection GetChunkConversionRedirection();

} // namespace pailfs
