#include "writer/foreign_key_checks.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/common/types/conflict_manager.hpp"
#include "duckdb/common/types/constraint_conflict_info.hpp"
#include "duckdb/parser/constraints/foreign_key_constraint.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "private_members.hpp"

#include <bitset>

namespace pailfs {
namespace {

using RowFlags = std::bitset<STANDARD_VECTOR_SIZE>;

// Returns the foreign keys in which `table` is the child, or else those in which it is the parent.
vector<const ForeignKeyInfo *> ListForeignKeys(const DuckTableEntry &table, bool is_child) {
	vector<const ForeignKeyInfo *> foreign_keys;
	for (auto &constraint : table.GetConstraints()) {
		if (constraint->type == ConstraintType::FOREIGN_KEY) {
			auto &info = constraint->Cast<ForeignKeyConstraint>().info;
			if (is_child ? info.IsAppendConstraint() : info.IsDeleteConstraint()) {
				foreign_keys.push_back(&info);
			}
		}
	}
	return foreign_keys;
}

reference_map_t<DuckTableEntry, vector<row_t>> ListParentDeletes(DuckTransaction &transaction) {
	reference_map_t<DuckTableEntry, vector<row_t>> row_ids;
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		auto deletion = type == UndoFlags::DELETE_TUPLE ? reinterpret_cast<DeleteInfo *>(payload) : nullptr;
		if (deletion && !ListForeignKeys(*deletion->table, false).empty()) {
			auto &table_row_ids = row_ids[*deletion->table];
			for (idx_t index = 0; index < deletion->count; index++) {
				auto offset = deletion->is_consecutive ? index : deletion->GetRows()[index];
				table_row_ids.push_back(NumericCast<row_t>(deletion->base_row + offset));
			}
		}
	});
	return row_ids;
}

// The connection has no transaction any more, so it cannot be used for the lookup.
optional_ptr<DuckTableEntry> FindTable(DuckTransaction &transaction, SchemaCatalogEntry &schema,
                                       const Identifier &name) {
	CatalogTransaction view(schema.catalog.GetDatabase(), transaction.GetTransactionId(),
	                        transaction.view.visibility_bound);
	auto entry = schema.GetEntry(view, CatalogType::TABLE_ENTRY, name);
	return entry && entry->type == CatalogType::TABLE_ENTRY ? &entry->Cast<DuckTableEntry>() : nullptr;
}

// Returns `table` with the later changes of `transaction`, unless that has renamed or dropped it.
DuckTableEntry &GetOwnVersion(DuckTransaction &transaction, DuckTableEntry &table) {
	auto own = FindTable(transaction, table.schema, table.name);
	return own && own->GetStorage().GetDataTableInfo() == table.GetStorage().GetDataTableInfo() ? *own : table;
}

// Returns the table at the other end of `foreign_key`, as `transaction` sees it.
optional_ptr<DuckTableEntry> FindRelatedTable(DuckTransaction &transaction, DuckTableEntry &table,
                                              const ForeignKeyInfo &foreign_key) {
	if (foreign_key.type == ForeignKeyType::FK_TYPE_SELF_REFERENCE_TABLE) {
		return table;
	}
	auto entry = FindTable(transaction, table.schema, foreign_key.table);
	if (!entry) {
		return nullptr;
	}
	// A RENAME on stock DuckDB does not update the other end, so the name can belong to an unrelated table.
	for (auto other_end : ListForeignKeys(*entry, foreign_key.IsDeleteConstraint())) {
		if (other_end->pk_keys == foreign_key.pk_keys && other_end->fk_keys == foreign_key.fk_keys &&
		    (foreign_key.IsAppendConstraint() || other_end->table == table.name)) {
			return entry;
		}
	}
	return nullptr;
}

// Searches one end of a foreign key for the rows of `keys`.
class KeyLookup {
public:
	// APPEND_FK searches a parent, where a key with a NULL always matches. DELETE_FK searches a child, where it never
	// does.
	KeyLookup(DuckTransaction &transaction, DuckTableEntry &table, const vector<PhysicalIndex> &columns,
	          DataChunk &keys, VerifyExistenceType type)
	    : storage(*table.GetStorage().GetDataTableInfo()), columns(columns), matches(type, keys.size(), &target) {
		matches.SetMode(ConflictManagerMode::SCAN);
		rows.InitializeEmpty(table.GetStorage().GetTypes());
		for (idx_t index = 0; index < columns.size(); index++) {
			rows.data[columns[index].index].Reference(keys.data[index]);
		}
		rows.SetChildCardinality(keys.size());
		// An ALTER moves the changes to another version of the table.
		for (auto &entry : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
			changes = entry->table_ref.get().GetDataTableInfo().get() == &storage ? entry : changes;
		}
	}

	// Flags the keys that the transaction inserts.
	RowFlags FindInsertedKeys() {
		if (changes) {
			changes->append_indexes.VerifyForeignKey(nullptr, columns, rows, matches);
		}
		RowFlags flags;
		for (idx_t index = 0; index < matches.ConflictCount(); index++) {
			flags.set(matches.GetInvertedSel().get_index(index));
		}
		return flags;
	}

	// Also flags the committed keys that the transaction does not delete.
	RowFlags FindAllKeys() {
		storage.GetIndexes().VerifyForeignKey(changes ? &changes->delete_indexes : nullptr, columns, rows, matches);
		return FindInsertedKeys();
	}

private:
	DataTableInfo &storage;
	const vector<PhysicalIndex> &columns;
	shared_ptr<LocalTableStorage> changes;
	DataChunk rows;
	const unordered_set<column_t> no_columns;
	ConflictInfo target {no_columns, false};
	ConflictManager matches;
};

void ThrowIfOrphaned(DuckTableEntry &parent, DuckTableEntry &child, DataChunk &keys, const RowFlags &is_orphaned) {
	for (idx_t row = 0; row < keys.size(); row++) {
		if (is_orphaned[row]) {
			vector<string> values;
			for (auto &column : keys.data) {
				values.push_back(column.GetValue(row).ToString());
			}
			throw TransactionException("pailfs: conflict on a foreign key: table \"%s\" would reference the key (%s), "
			                           "which table \"%s\" would not have, since another transaction has changed one "
			                           "of them; repeat this transaction",
			                           child.name.GetIdentifierName(), StringUtil::Join(values, ", "),
			                           parent.name.GetIdentifierName());
		}
	}
}

vector<StorageIndex> ToStorageIndexes(const vector<PhysicalIndex> &columns) {
	vector<StorageIndex> indexes;
	for (auto column : columns) {
		indexes.emplace_back(column.index);
	}
	return indexes;
}

void CheckInsertedChildren(DuckTransaction &transaction, LocalTableStorage &rows, const ForeignKeyInfo &foreign_key) {
	auto &child = *rows.table_entry;
	auto parent = FindRelatedTable(transaction, child, foreign_key);
	if (!parent) {
		return;
	}
	for (auto &keys : rows.GetCollection().Chunks(transaction, ToStorageIndexes(foreign_key.fk_keys))) {
		KeyLookup parents(transaction, *parent, foreign_key.pk_keys, keys, VerifyExistenceType::APPEND_FK);
		ThrowIfOrphaned(*parent, child, keys, ~parents.FindAllKeys());
	}
}

void CheckDeletedParents(DuckTransaction &transaction, DuckTableEntry &parent, vector<row_t> &row_ids,
                         const ForeignKeyInfo &foreign_key) {
	auto child = FindRelatedTable(transaction, parent, foreign_key);
	if (!child) {
		return;
	}
	vector<LogicalType> types;
	for (auto column : foreign_key.pk_keys) {
		types.push_back(parent.GetColumns().GetColumn(column).Type());
	}
	for (idx_t first = 0; first < row_ids.size(); first += STANDARD_VECTOR_SIZE) {
		auto row_count = MinValue<idx_t>(row_ids.size() - first, STANDARD_VECTOR_SIZE);
		Vector batch(LogicalType::ROW_TYPE, data_ptr_cast(&row_ids[first]), row_count);
		DataChunk keys;
		keys.Initialize(Allocator::DefaultAllocator(), types);
		ColumnFetchState state;
		parent.GetStorage().FetchCommitted(keys, ToStorageIndexes(foreign_key.pk_keys), batch, row_count, state);
		KeyLookup parents(transaction, parent, foreign_key.pk_keys, keys, VerifyExistenceType::APPEND_FK);
		KeyLookup children(transaction, *child, foreign_key.fk_keys, keys, VerifyExistenceType::DELETE_FK);
		ThrowIfOrphaned(parent, *child, keys, children.FindAllKeys() & ~parents.FindInsertedKeys());
	}
}

} // namespace

void CheckForeignKeys(DuckTransaction &transaction) {
	for (auto &rows : ListAppends(transaction)) {
		for (auto foreign_key : ListForeignKeys(*rows->table_entry, true)) {
			CheckInsertedChildren(transaction, *rows, *foreign_key);
		}
	}
	for (auto &[table, row_ids] : ListParentDeletes(transaction)) {
		// `transaction` can have renamed a child after its DELETE.
		auto &parent = GetOwnVersion(transaction, table);
		for (auto foreign_key : ListForeignKeys(parent, false)) {
			CheckDeletedParents(transaction, parent, row_ids, *foreign_key);
		}
	}
}

} // namespace pailfs
