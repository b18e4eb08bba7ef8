// The session in which all index expressions of one database are bound, so that every process computes the same keys.
//
// DuckDB binds an index in whichever session creates or first uses it. The keys then depend on that session's settings,
// search path and temporary macros, and a function such as `list_sort` keeps a reference to the session after its end.
// This session has default settings, searches the schemas that the index depends on, and lives as long as the database.
//
// Reproduction: journal/duckdb-faults/index_depends_on_session.py
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_index_entry.hpp"
#include "duckdb/catalog/catalog_entry_retriever.hpp"
#include "duckdb/planner/operator/logical_create_index.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/duck_transaction.hpp"

namespace pailfs {

// Whether an index can depend on an entry of `type`, besides its table.
bool IsMacroOrType(CatalogType type);

// Returns the distinct paths of the schemas whose macros or types `index` uses.
vector<vector<Identifier>> ListDependencySchemas(const CreateInfo &index);

// A stored dependency has the alias of the writer that created it, so `LogicalDependencyList::Contains` can miss it.
bool HasDependency(const LogicalDependencyList &list, CatalogEntry &entry);

// Binds the `expressions` of an index on `table`, and adds the columns that they use to `bound_columns`.
vector<unique_ptr<Expression>> BindIndexKeys(ClientContext &context,
                                             const vector<unique_ptr<ParsedExpression>> &expressions,
                                             TableCatalogEntry &table, vector<ColumnIndex> &bound_columns,
                                             catalog_entry_callback_t on_lookup);

// While it exists, a read-only database that this thread opens refuses the indexes that would end a writer's ATTACH.
class WriterTrialScope {
public:
	WriterTrialScope();
	WriterTrialScope(const WriterTrialScope &) = delete;
	~WriterTrialScope();
};

class IndexSession {
public:
	explicit IndexSession(AttachedDatabase &database) : database(database) {
	}

	bool HasContext(const ClientContext &other) const {
		return &other == context.get();
	}
	// Binds the unbound indexes of `table`, which no other thread may use meanwhile. An index that needs an absent
	// extension or function stays unbound, as it does in stock DuckDB.
	void BindStoredIndexes(DataTableInfo &table);
	// Replaces the expressions of `index`, which `creator` has bound, by this session's. Returns an error if they
	// differ.
	ErrorData RebindNewIndex(DuckTransaction &creator, LogicalCreateIndex &index);
	// Makes the running binding see what `view` sees.
	void SetView(const SnapshotView &view);
	// Runs `bind` in a transaction whose search path is that of `index`, which belongs to `table`. Without
	// `can_reorder`, its schemas keep their default order. `view` also applies to the choice of that order.
	ErrorData RunBinding(DataTableInfo &table, const CreateIndexInfo &index,
	                     const std::function<void(ClientContext &)> &bind, bool can_reorder = true,
	                     optional_ptr<const SnapshotView> view = nullptr);

	// A writer's stored indexes whose dependencies do not determine the meaning of an unqualified name.
	unordered_set<idx_t> ambiguous_oids;

private:
	void RecordAmbiguity(DataTableInfo &table, const CreateIndexInfo &index, idx_t oid);

	AttachedDatabase &database;
	mutex lock;
	shared_ptr<ClientContext> context;
};

} // namespace pailfs
