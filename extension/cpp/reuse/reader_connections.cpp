#include "reuse/reader_connections.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "reuse/allowlist.hpp"

namespace pailfs {
namespace {

// Only a connection that has read a reader has this state.
constexpr const char *STATE_NAME = "pailfs_reader_connection";

bool IsReaderName(ClientContext &context, const Identifier &name) {
	auto database = DatabaseManager::Get(context).GetDatabase(name);
	return database && !database->GetCatalog().IsDuckCatalog() && database->GetCatalog().GetCatalogType() == "pailfs";
}

} // namespace

bool IsReaderConnection(ClientContext &context) {
	return IsReaderName(context, DatabaseManager::TryGetDefaultDatabase(context)) ||
	       context.registered_state->Get<ClientContextState>(STATE_NAME);
}

bool IsReaderStatement(ClientContext &context, const StatementProperties &properties) {
	auto is_other_database = [&](auto &entry) {
		return entry.first != SYSTEM_CATALOG && entry.first != TEMP_CATALOG && !IsReaderName(context, entry.first);
	};
	if (!properties.modified_databases.empty() ||
	    std::any_of(properties.read_databases.begin(), properties.read_databases.end(), is_other_database)) {
		return false;
	}
	if (IsReaderConnection(context)) {
		return true;
	}
	auto &opened = MetaTransaction::Get(context).OpenedTransactions();
	return std::any_of(opened.begin(), opened.end(), IsReplica) &&
	       context.registered_state->GetOrCreate<ClientContextState>(STATE_NAME);
}

} // namespace pailfs
