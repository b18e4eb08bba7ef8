#include "replay/retained_columns.hpp"

#include "common/volume_files.hpp"
#include "duckdb/storage/table/column_data.hpp"
#include "replay/replay_manager.hpp"

#include <array>

namespace pailfs {
namespace {

constexpr std::array STORED_TYPES {
    PhysicalType::BOOL,   PhysicalType::UINT8, PhysicalType::INT8,   PhysicalType::UINT16,   PhysicalType::INT16,
    PhysicalType::UINT32, PhysicalType::INT32, PhysicalType::UINT64, PhysicalType::INT64,    PhysicalType::UINT128,
    PhysicalType::INT128, PhysicalType::FLOAT, PhysicalType::DOUBLE, PhysicalType::INTERVAL, PhysicalType::VARCHAR,
    PhysicalType::LIST,   PhysicalType::BIT};

// By physical type.
std::array<std::atomic<compression_init_analyze_t>, UINT8_MAX + 1> stock_functions;

// DuckDB passes each new column to this function of the uncompressed method, whichever method it then selects.
unique_ptr<AnalyzeState> InitializeAnalysis(ColumnData &column, PhysicalType type) {
	auto &database = column.info.GetDB();
	auto manager =
	    HasPailfsStorage(database) ? dynamic_cast<ReplayManager *>(&database.GetTransactionManager()) : nullptr;
	if (manager && manager->GetActiveCheckpoint().IsValid()) {
		manager->retained_columns.AddColumn(column);
	}
	return stock_functions[static_cast<uint8_t>(type)].load()(column, type);
}

} // namespace

void RetainedColumns::RegisterHooks(DatabaseInstance &instance) {
	for (auto type : STORED_TYPES) {
		auto &method = instance.config.GetCompressionFunction(CompressionType::COMPRESSION_UNCOMPRESSED, type).get();
		if (method.init_analyze != InitializeAnalysis) {
			stock_functions[static_cast<uint8_t>(type)] = method.init_analyze;
			const_cast<CompressionFunction &>(method).init_analyze = InitializeAnalysis;
		}
	}
}

void RetainedColumns::AddColumn(ColumnData &column) {
	lock_guard<mutex> guard(lock);
	columns.push_back(column.shared_from_this());
}

void RetainedColumns::ReleaseColumns() {
	lock_guard<mutex> guard(lock);
	columns.clear();
}

} // namespace pailfs
