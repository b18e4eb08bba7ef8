// What `pailfs_duckdb::partials` calls. No method throws. This header includes nothing of DuckDB.
#pragma once

#include "pailfs-extension/src/bridge.rs.h"
#include "pailfs-extension/src/reuse/bridge.rs.h"

#include <memory>
#include <string>

namespace pailfs {

struct ColumnKeys;
struct PartialPage;
struct VectorVerdict;

class PartialSource {
public:
	virtual ~PartialSource() = default;
	virtual bool CheckSpan(size_t id, uint64_t &windows) const = 0;
	virtual bool CheckRowGroup(uint64_t row_group, uint64_t &windows) const = 0;
	virtual void CheckVectors(uint64_t row_group, rust::Slice<const ReuseKey> keys,
	                          rust::Slice<VectorVerdict> verdicts) const = 0;
	virtual rust::Vec<uint64_t> ListRowGroups(size_t zone, bool is_edge) const = 0;
	virtual uint64_t CountRowGroups() const = 0;
	virtual void GetRows(uint64_t row_group, uint64_t &first_row, uint64_t &end_row) const = 0;
	virtual bool ReadKeys(uint64_t row_group, size_t column, ColumnKeys &keys) const = 0;
};

class PartialStore {
public:
	virtual ~PartialStore() = default;
	virtual rust::Box<PartialPage> FindPage(ReuseKey key) const = 0;
	virtual void InsertPage(ReuseKey key, rust::Box<PartialPage> page, size_t bytes) const = 0;
	virtual std::unique_ptr<std::string> MergeRows(rust::Slice<const uint8_t> rows) const = 0;
};

} // namespace pailfs
