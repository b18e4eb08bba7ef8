#include "writer/scanned_tables.hpp"

#include "duckdb/main/client_context_state.hpp"

namespace pailfs {
namespace {

struct ScannedTables : ClientContextState {
	static ScannedTables &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<ScannedTables>("pailfs_scanned_tables");
	}
	void TransactionBegin(MetaTransaction &, ClientContext &) override {
		tables.clear();
		versions.clear();
	}

	// The scans of one statement start on several threads.
	mutex lock;
	unordered_set<DataTableInfo *> tables;
	unordered_set<DataTable *> versions;
};

} // namespace

void RecordTableScan(ClientContext &context, DataTable &table) {
	if (!table.db.IsReadOnly()) {
		auto &state = ScannedTables::Get(context);
		lock_guard<mutex> guard(state.lock);
		state.tables.insert(table.GetDataTableInfo().get());
		state.versions.insert(&table);
	}
}

bool HasScannedVersion(ClientContext &context, DataTable &table) {
	return ScannedTables::Get(context).versions.count(&table) > 0;
}

bool HasScannedTable(ClientContext &context, DataTable &table) {
	return ScannedTables::Get(context).tables.count(table.GetDataTableInfo().get()) > 0;
}

} // namespace pailfs
