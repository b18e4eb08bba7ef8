#include "patches/foreign_key_ends.hpp"

#include "common/tables.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/execution/operator/schema/physical_drop.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table/index_entry.hpp"
#include "duckdb/transaction/local_storage.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "patches/table_renames.hpp"
#include "replay/catalog_changes.hpp"

namespace pailfs {
namespace {

vector<ForeignKeyConstraint *> ListEnds(TableCatalogEntry &table, ForeignKeyType type) {
	vector<ForeignKeyConstraint *> ends;
	for (auto &constraint : table.GetConstraints()) {
		if (constraint->type == ConstraintType::FOREIGN_KEY &&
		    constraint->Cast<ForeignKeyConstraint>().info.type == type) {
			ends.push_back(&constraint->Cast<ForeignKeyConstraint>());
		}
	}
	return ends;
}

struct PhysicalCompleteDrop : PhysicalDrop {
	using PhysicalDrop::PhysicalDrop;

	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		auto &transaction =
		    DuckTransaction::Get(context.client, *context.client.ActiveTransaction().ModifiedDatabase());
		auto earlier_count = ListDroppedEntries(transaction, CatalogType::TABLE_ENTRY).size();
		auto result = PhysicalDrop::GetDataInternal(context, chunk, input);
		auto tables = ListDroppedEntries(transaction, CatalogType::TABLE_ENTRY);
		try {
			for (auto index = earlier_count; index < tables.size(); index++) {
				auto &table = tables[index].get().Cast<TableCatalogEntry>();
				// DuckDB discards the uncommitted rows only of a table that the statement names.
				transaction.GetLocalStorage().DropTable(table.GetStorage());
				RemoveParentEnds(context.client, table);
			}
		} catch (Exception &exception) {
			// Some types of error would let the transaction commit the drop alone.
			throw TransactionException(ErrorData(exception).RawMessage());
		}
		return result;
	}

	static void RemoveParentEnds(ClientContext &context, TableCatalogEntry &child) {
		auto transaction = child.schema.GetCatalogTransaction(context);
		for (auto key : ListEnds(child, ForeignKeyType::FK_TYPE_FOREIGN_KEY_TABLE)) {
			if (child.schema.GetEntry(transaction, CatalogType::TABLE_ENTRY, key->info.table)) {
				AlterParent(transaction, child.schema, *key, child.name, AlterForeignKeyType::AFT_DELETE);
			}
		}
	}
};

unique_ptr<ForeignKeyConstraint> CreateParentEnd(TableCatalogEntry &child, const ForeignKeyConstraint &key) {
	auto info = key.info;
	info.type = ForeignKeyType::FK_TYPE_PRIMARY_KEY_TABLE;
	info.schema = child.schema.name;
	info.table = child.name;
	return make_uniq<ForeignKeyConstraint>(key.pk_columns, key.fk_columns, std::move(info));
}

void TagDetachedChild(TableCatalogEntry &parent, const Identifier &child_name) {
	auto path = QualifiedName(parent.schema.GetSchemaPath(), child_name).ToString();
	parent.ParentCatalog().GetAttached().tags["pailfs_detached_child " + path] = path;
}

// The index of a foreign key keeps the name `FOREIGN_<table>_<number>` from the creation of its table.
string GetFirstName(DuckTableEntry &child, const ForeignKeyConstraint &key) {
	auto &indexes = child.GetStorage().GetDataTableInfo()->GetIndexes();
	auto index = indexes.FindForeignKeyIndex(key.info.fk_keys, key.info.type);
	if (!index) {
		return child.name.GetIdentifierName();
	}
	const string name = index->GetName().GetIdentifierName();
	auto start = name.find('_') + 1;
	return name.substr(start, name.rfind('_') - start);
}

// Whether an end of `parent` has a name that none of `expected_ends` has.
bool HasDanglingEnd(TableCatalogEntry &parent, const vector<unique_ptr<ForeignKeyConstraint>> &expected_ends) {
	auto ends = ListEnds(parent, ForeignKeyType::FK_TYPE_PRIMARY_KEY_TABLE);
	return std::any_of(ends.begin(), ends.end(), [&](auto end) {
		return std::none_of(expected_ends.begin(), expected_ends.end(),
		                    [&](auto &expected) { return expected->info.table == end->info.table; });
	});
}

// Keeps the ends of `parent` that are in `expected_ends`, at their positions, and appends the missing ones.
// Returns whether it has changed any.
bool SetParentEnds(TableCatalogEntry &parent, vector<unique_ptr<ForeignKeyConstraint>> expected_ends) {
	auto &constraints = const_cast<vector<unique_ptr<Constraint>> &>(parent.GetConstraints());
	bool has_removed = false;
	for (auto end : ListEnds(parent, ForeignKeyType::FK_TYPE_PRIMARY_KEY_TABLE)) {
		auto match = std::find_if(expected_ends.begin(), expected_ends.end(), [&](auto &expected) {
			return expected->info.table == end->info.table && expected->info.pk_keys == end->info.pk_keys &&
			       expected->info.fk_keys == end->info.fk_keys;
		});
		if (match != expected_ends.end()) {
			expected_ends.erase(match);
		} else {
			has_removed = true;
			constraints.erase(std::find_if(constraints.begin(), constraints.end(),
			                               [&](auto &constraint) { return constraint.get() == end; }));
		}
	}
	for (auto &end : expected_ends) {
		TagDetachedChild(parent, end->info.table);
	}
	std::move(expected_ends.begin(), expected_ends.end(), std::back_inserter(constraints));
	return has_removed || !expected_ends.empty();
}

} // namespace

PhysicalOperator &ReplaceDrop(PhysicalPlanGenerator &planner, PhysicalOperator &change) {
	if (change.type != PhysicalOperatorType::DROP || !change.Cast<PhysicalDrop>().info->cascade) {
		return change;
	}
	return planner.Make<PhysicalCompleteDrop>(std::move(change.Cast<PhysicalDrop>().info),
	                                          change.estimated_cardinality);
}

bool RepairForeignKeys(AttachedDatabase &database) {
	CatalogTransaction view(database.GetDatabase(), MAX_TRANSACTION_ID, VisibilityBound::AllCommitted());
	auto tables = ListCommittedTables(database);
	std::map<CatalogEntry *, vector<unique_ptr<ForeignKeyConstraint>>> parent_ends;
	std::map<CatalogEntry *, vector<idx_t>> renamed_child_oids;
	for (DuckTableEntry &table : tables) {
		for (auto key : ListEnds(table, ForeignKeyType::FK_TYPE_FOREIGN_KEY_TABLE)) {
			auto parent = table.schema.GetEntry(view, CatalogType::TABLE_ENTRY, key->info.table);
			parent_ends[parent.get()].push_back(CreateParentEnd(table, *key));
			auto first_name = GetFirstName(table, *key);
			if (!StringUtil::CIEquals(first_name, table.name.GetIdentifierName())) {
				database.tags["pailfs_first_name " + to_string(table.oid)] = first_name;
				renamed_child_oids[parent.get()].push_back(table.oid);
			}
		}
		for (auto key : ListEnds(table, ForeignKeyType::FK_TYPE_SELF_REFERENCE_TABLE)) {
			if (key->info.table != table.name) {
				TagDetachedChild(table, table.name);
				RenameSelfReference(table, *key);
			}
		}
	}
	bool has_changes = false;
	for (DuckTableEntry &table : tables) {
		if (HasDanglingEnd(table, parent_ends[&table])) {
			for (auto oid : renamed_child_oids[&table]) {
				database.tags["pailfs_renamed_child " + to_string(oid)] = "true";
			}
		}
		has_changes |= SetParentEnds(table, std::move(parent_ends[&table]));
	}
	return has_changes;
}

} // namespace pailfs
