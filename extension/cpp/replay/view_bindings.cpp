#include "replay/view_bindings.hpp"

#include "common/cancellation.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/view_catalog_entry.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/parser/tableref/basetableref.hpp"
#include "private_members.hpp"
#include "replay/replay_manager.hpp"

namespace pailfs {
namespace {

// The column `column_count` of `duckdb_views()`.
constexpr column_t COLUMN_COUNT_COLUMN = 10;

atomic<table_function_init_global_t> stock_column_listing, stock_view_listing;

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

ViewCatalogEntry &GetPrivateCopy(ClientContext &context, CatalogEntry &view) {
	auto &copy = context.registered_state->GetOrCreate<ViewCopies>("pailfs_view_copies")->copies[view];
	if (!copy) {
		copy = view.Copy(context);
		copy->oid = view.oid;
	}
	return copy->Cast<ViewCatalogEntry>();
}

// The binding of any other table function can open a file or a URL, and that of its argument can advance a sequence.
void RefuseExternalSource(CatalogEntry &entry) {
	auto names = {"generate_series", "json_each", "json_tree", "range", "repeat", "repeat_row", "unnest"};
	if (entry.type == CatalogType::SEQUENCE_ENTRY ||
	    (entry.type == CatalogType::TABLE_FUNCTION_ENTRY &&
	     std::none_of(names.begin(), names.end(), [&](const char *name) { return entry.name == name; }))) {
		throw BinderException("%s can read an external source", entry.name);
	}
}

// Returns a private copy of `view` with the columns that it has in the transaction of `context`. Returns `view` if it
// is invalid, or uses an external source or a sequence.
CatalogEntry &BindListedView(ClientContext &context, CatalogEntry &view) {
	BaseTableRef source;
	source.SetQualifiedName(view.ParentSchema().GetQualifiedName(view.name));
	auto binder = Binder::CreateBinder(context);
	binder->SetCatalogLookupCallback(RefuseExternalSource);
	try {
		auto columns = binder->Bind(static_cast<TableRef &>(source));
		auto &copy = GetPrivateCopy(context, view);
		copy.UpdateBinding(columns.types, columns.names);
		return copy;
	} catch (std::exception &exception) {
		auto type = ErrorData(exception).Type();
		if (type == ExceptionType::INTERRUPT || type == ExceptionType::IO || type == ExceptionType::OUT_OF_MEMORY) {
			throw;
		}
		return view;
	}
}

bool ReadsColumnCount(TableFunctionInitInput &input) {
	return std::count(input.column_ids.begin(), input.column_ids.end(), COLUMN_COUNT_COLUMN) > 0;
}

unique_ptr<GlobalTableFunctionState> BindListedViews(ClientContext &context,
                                                     unique_ptr<GlobalTableFunctionState> listing) {
	for (auto &entry : reinterpret_cast<EntryListingLayout &>(*listing).entries) {
		if (entry.get().type == CatalogType::VIEW_ENTRY && !entry.get().internal &&
		    HasPailfsStorage(entry.get().ParentCatalog().GetAttached())) {
			entry = BindListedView(context, entry);
		}
	}
	return listing;
}

unique_ptr<GlobalTableFunctionState> CreateColumnListing(ClientContext &context, TableFunctionInitInput &input) {
	return BindListedViews(context, stock_column_listing.load()(context, input));
}

unique_ptr<GlobalTableFunctionState> CreateViewListing(ClientContext &context, TableFunctionInitInput &input) {
	auto listing = stock_view_listing.load()(context, input);
	return ReadsColumnCount(input) ? BindListedViews(context, std::move(listing)) : std::move(listing);
}

void WrapListing(DatabaseInstance &instance, const char *name, table_function_init_global_t replacement,
                 atomic<table_function_init_global_t> &stock) {
	ExtensionLoader(instance, "pailfs").GetTableFunction(name).functions.ApplyToFunctions([&](TableFunction &function) {
		if (function.init_global != replacement) {
			stock = std::exchange(function.init_global, replacement);
			// A binding must run on the client's thread.
			function.global_initialization = TableFunctionInitialization::INITIALIZE_ON_SCHEDULE;
		}
	});
}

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
	return &GetPrivateCopy(*context, *entry);
}

void RegisterViewListings(DatabaseInstance &instance) {
	WrapListing(instance, "duckdb_columns", CreateColumnListing, stock_column_listing);
	WrapListing(instance, "duckdb_views", CreateViewListing, stock_view_listing);
}

} // namespace pailfs
