// An ART that records in each checkpoint that it has exactly the keys of its table. See stored_keys.hpp.
//
// The record is an index option with the checkpoint's iteration, so any other program's checkpoint invalidates it.
//
// Reproduction: journal/duckdb-faults/index_depends_on_session.py
#pragma once

#include "common.hpp"
#include "duckdb/execution/index/art/art.hpp"

namespace pailfs {

class VerifiedIndex : public ART {
public:
	// Creates an empty index with the key encoding of `definition`, unless `info` describes stored keys.
	VerifiedIndex(const ART &definition, IndexConstraintType constraint_type, const IndexStorageInfo &info = {});

	// Returns an index with the keys of `source`, which the caller must then destroy.
	static unique_ptr<VerifiedIndex> TakeKeys(ART &source);
	// Returns whether an enabled VerifiedIndex has written `info` to the loaded checkpoint of `database`.
	// `has_several_schemas` refers to the index's macros and types.
	static bool HasRecord(const IndexStorageInfo &info, AttachedDatabase &database, bool has_several_schemas);

	// Afterwards no scan uses the index, it ignores row changes, and a checkpoint stores no record.
	void DisableIndex();
	bool IsDisabled() const;

	using ART::Append;
	ErrorData Append(IndexLock &lock, DataChunk &table_rows, Vector &row_ids) override;
	ErrorData Append(IndexLock &lock, DataChunk &table_rows, Vector &row_ids, IndexAppendInfo &info) override;
	idx_t TryDelete(IndexLock &lock, DataChunk &table_rows, Vector &row_ids, optional_ptr<SelectionVector> deleted_rows,
	                optional_ptr<SelectionVector> remaining_rows) override;
	void VerifyAppend(DataChunk &table_rows, IndexAppendInfo &info, optional_ptr<ConflictManager> manager) override;
	IndexStorageInfo SerializeToDisk(QueryContext context, const case_insensitive_map_t<Value> &options) override;

protected:
	unique_ptr<BoundIndex> CreateEmptyCopy(IndexConstraintType constraint_type) const override;
};

} // namespace pailfs
