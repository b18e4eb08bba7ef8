#include "replay/view_bindings.hpp"

#include "common/cancellation.hpp"
#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/view_catalog_entry.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/parser/expression/star_expression.hpp"
#include "duckdb/parser/parsed_expression_iterator.hpp"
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

// The binding of a table function's argument can advance a sequence.
void RefuseSequence(CatalogEntry &entry) {
	if (entry.type == CatalogType::SEQUENCE_ENTRY) {
		throw BinderException("a listing must not advance sequence %s", entry.name);
	}
}

bool CanReadExternalSource(CatalogEntry &entry) {
	auto names = {"generate_series", "json_each", "json_tree", "range", "repeat", "repeat_row", "unnest"};
	return entry.type == CatalogType::TABLE_FUNCTION_ENTRY &&
	       std::none_of(names.begin(), names.end(), [&](const char *name) { return entry.name == name; });
}

// The tables and views that a view can read. A name matches in each schema of that view's catalog.
struct ViewSources {
	void AddView(ClientContext &context, ViewCatalogEntry &view) {
		auto add_expression = [&](unique_ptr<ParsedExpression> &expression) {
			ParsedExpressionIterator::VisitExpression<StarExpression>(*expression,
			                                                          [&](const StarExpression &) { has_star = true; });
		};
		auto add_source = [&](TableRef &source) {
			if (source.type != TableReferenceType::BASE_TABLE) {
				return;
			}
			for (SchemaCatalogEntry &schema : view.ParentCatalog().GetSchemas(context)) {
				auto entry = schema.GetEntry(schema.GetCatalogTransaction(context), CatalogType::TABLE_ENTRY,
				                             source.Cast<BaseTableRef>().GetQualifiedName().Name());
				if (entry && entries.insert(*entry).second && entry->type == CatalogType::VIEW_ENTRY) {
					AddView(context, entry->Cast<ViewCatalogEntry>());
				}
			}
		};
		ParsedExpressionIterator::EnumerateQueryNodeChildren(*view.GetQuery().node->Copy(), add_expression, add_source);
	}

	reference_set_t<CatalogEntry> entries;
	bool has_star = false;
};

bool HasOtherColumnType(const ViewColumnInfo &view_columns, const ColumnList &table_columns) {
	for (idx_t index = 0; index < view_columns.names.size(); index++) {
		auto &name = view_columns.names[index];
		if (table_columns.ColumnExists(name) && table_columns.GetColumn(name).Type() != view_columns.types[index]) {
			return true;
		}
	}
	return false;
}

// That is the case for a union of a table and its archived files.
bool HasSameColumnNames(const ViewColumnInfo &view_columns, const ColumnList &table_columns) {
	vector<Identifier> names;
	for (auto &column : table_columns.Logical()) {
		names.push_back(column.Name());
	}
	return std::equal(names.begin(), names.end(), view_columns.names.begin(), view_columns.names.end(),
	                  [](auto &left, auto &right) { return left.GetIdentifierName() == right.GetIdentifierName(); });
}

// Returns whether a change of a table can have outdated the last binding of `view`.
bool CanHaveOutdatedColumns(ClientContext &context, ViewCatalogEntry &view) {
	ViewSources sources;
	sources.AddView(context, view);
	auto columns = view.GetColumnInfo();
	return std::any_of(sources.entries.begin(), sources.entries.end(), [&](CatalogEntry &entry) {
		if (entry.type != CatalogType::TABLE_ENTRY) {
			return false;
		}
		auto &table_columns = entry.Cast<TableCatalogEntry>().GetColumns();
		return (sources.has_star && !(columns && HasSameColumnNames(*columns, table_columns))) ||
		       (columns && HasOtherColumnType(*columns, table_columns));
	});
}

// Returns a private copy of `view` with the columns that it has in the transaction of `context`. Returns `view` if it
// is invalid or uses a sequence, or if it has an external source and no columns that a table can have outdated.
CatalogEntry &BindListedView(ClientContext &context, CatalogEntry &view) {
	BaseTableRef source;
	source.SetQualifiedName(view.ParentSchema().GetQualifiedName(view.name));
	auto binder = Binder::CreateBinder(context);
	bool has_external_source = false;
	binder->SetCatalogLookupCallback([&](CatalogEntry &entry) {
		RefuseSequence(entry);
		if (!has_external_source && CanReadExternalSource(entry)) {
			if (!CanHaveOutdatedColumns(context, view.Cast<ViewCatalogEntry>())) {
				throw BinderException("%s can read an external source", entry.name);
			}
			has_external_source = true;
		}
	});
	try {
		auto columns = binder->Bind(static_cast<TableRef &>(source));
		auto &copy = GetPrivateCopy(context, view);
		copy.UpdateBinding(columns.types, columns.names);
		return copy;
	} catch (std::exception &exception) {
		auto type = ErrorData(exception).Type();
		// A missing file makes the view invalid, as a dropped table does.
		if (type == ExceptionType::INTERRUPT || (type == ExceptionType::IO && !has_external_source) ||
		    type == ExceptionType::OUT_OF_MEMORY) {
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
