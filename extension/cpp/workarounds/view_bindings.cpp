#include "workarounds/view_bindings.hpp"

#include "common/cancellation.hpp"
#include "duckdb/catalog/catalog_entry.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "private_members.hpp"
#include "workarounds/replay_manager.hpp"

namespace pailfs {
namespace {

struct ViewCopies : ClientContextState {
	void QueryBegin(ClientContext &) override {
		copies.clear();
	}
	void TransactionCommit(MetaTransaction &, ClientContext &) override {
		copies.clear();
	}
	void TransactionRollback(MetaTransaction &, ClientContext &) override {
		copies.clear();
	}

	// One copy for each view, because DuckDB detects a recursion by the entry's address.
	reference_map_t<CatalogEntry, unique_ptr<CatalogEntry>> copies;
};

} // namespace

optional_ptr<CatalogEntry> CopyViewOutsideQuery(optional_ptr<ClientContext> context, optional_ptr<CatalogEntry> entry) {
	if (!entry || entry->type != CatalogType::VIEW_ENTRY || entry->internal || !context ||
	    ReplayManager::GetReplayedDatabase()) {
		return entry;
	}
	// A query that has an open result is already bound.
	if (auto &query = GetActiveQuery(*context); query && (!query->HasOpenResult() || IsRunningTask())) {
		return entry;
	}
	auto &copy = context->registered_state->GetOrCreate<ViewCopies>("pailfs_view_copies")->copies[*entry];
	if (!copy) {
		copy = entry->Copy(*context);
	}
	return copy.get();
}

} // namespace pailfs
