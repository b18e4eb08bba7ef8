// Serializes the inputs of a cached value, and returns their digest. Equal inputs give equal keys in every process.
#pragma once

#include "common.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/common/serializer/serializer.hpp"
#include "pailfs-extension/src/reuse/bridge.rs.h"

namespace pailfs {

// The options with which DuckDB can serialize every type and expression.
const SerializationOptions &GetLatestSerialization();

class KeyWriter {
public:
	void WriteNumber(uint64_t number) {
		stream.Write(number);
	}
	void WriteKey(ReuseKey key) {
		stream.Write(key);
	}
	void WriteText(const string &text);
	// Writes a Value, a LogicalType, an Expression, a statement or another object with `Serialize`, which can throw.
	// Positions in the query's text are left out.
	template <class OBJECT>
	void WriteObject(const OBJECT &object) {
		WriteSerialized([&](Serializer &serializer) { object.Serialize(serializer); });
	}
	// Writes every global and local setting that can change a plan or a result, such as TimeZone. The search path and
	// the variables matter only to the binder; see name_lookups.hpp.
	void WriteSettings(ClientContext &context);

	ReuseKey ComputeKey() const;

private:
	void WriteSerialized(const std::function<void(Serializer &)> &serialize);

	MemoryStream stream;
};

} // namespace pailfs
