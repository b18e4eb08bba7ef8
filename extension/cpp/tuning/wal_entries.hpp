// Reads the entries of a WAL without replaying them. DuckDB's own reader is private to its replay.
#pragma once

#include "common.hpp"
#include "duckdb/common/enums/wal_type.hpp"
#include "duckdb/common/serializer/buffered_file_reader.hpp"
#include "duckdb/common/serializer/deserializer.hpp"

namespace pailfs {

class WalEntries {
public:
	// Starts after the header of the WAL of `database` at `path`. An absent WAL, or one without checksums, has no
	// entries.
	WalEntries(AttachedDatabase &database, const string &path);

	// Passes the next entry's type and its other fields to `visit`. Returns false if there is none, or it is damaged.
	bool VisitNextEntry(const std::function<void(WALType, Deserializer &)> &visit);
	// Returns the offset at which the visited entry ends. To be called by `visit`.
	idx_t GetOffset() const {
		return file_reader->CurrentOffset();
	}

private:
	// Fills `entry` with the next checksum and content.
	void ReadEntry(BufferedFileReader &reader);

	AttachedDatabase &database;
	// Null if no further entry can be read.
	std::unique_ptr<BufferedFileReader> file_reader;
	bool is_encrypted;
	vector<data_t> entry;
};

} // namespace pailfs
