#include "patches/table_renames.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/table_catalog_entry.hpp"
#include "duckdb/execution/operator/schema/physical_alter.hpp"
#include "duckdb/parser/constraints/foreign_key_constraint.hpp"

namespace pailfs {

void AlterParent(CatalogTransaction transaction, SchemaCatalogEntry &schema, const ForeignKeyConstraint &key,
                 const Identifier &child_name, AlterForeignKeyType type) {
	AlterEntryData parent(schema.GetQualifiedName(key.info.table), OnEntryNotFound::THROW_EXCEPTION);
	AlterForeignKeyInfo info(parent, child_name, key.pk_columns, key.fk_columns, key.info.pk_keys, key.info.fk_keys,
	                         type);
	schema.Alter(transaction, info);
}

void RenameSelfReference(TableCatalogEntry &table, ForeignKeyConstraint &key) {
	key.info.table = table.name;
	key.referenced_table = QualifiedName(table.schema.GetSchemaPath(), table.name);
}

namespace {

// `table` is the version that `transaction` has just created, so no other transaction reads its constraints.
void RenameInForeignKeys(CatalogTransaction transaction, TableCatalogEntry &table, const Identifier &old_name) {
	vector<const ForeignKeyConstraint *> parent_keys;
	for (auto &constraint : table.GetConstraints()) {
		if (constraint->type != ConstraintType::FOREIGN_KEY) {
			continue;
		}
		auto &key = constraint->Cast<ForeignKeyConstraint>();
		if (key.info.type == ForeignKeyType::FK_TYPE_SELF_REFERENCE_TABLE) {
			RenameSelfReference(table, key);
		} else if (key.info.type == ForeignKeyType::FK_TYPE_FOREIGN_KEY_TABLE) {
			parent_keys.push_back(&key);
		}
	}
	// The two names can differ only in case, so every delete precedes every addition.
	for (auto key : parent_keys) {
		AlterParent(transaction, table.schema, *key, old_name, AlterForeignKeyType::AFT_DELETE);
	}
	for (auto key : parent_keys) {
		AlterParent(transaction, table.schema, *key, table.name, AlterForeignKeyType::AFT_ADD);
	}
}

struct PhysicalTableRename : PhysicalAlter {
	using PhysicalAlter::PhysicalAlter;

	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		EntryLookupInfo lookup(CatalogType::TABLE_ENTRY, info->GetQualifiedName());
		auto entry = Catalog::GetEntry(context.client, lookup, OnEntryNotFound::RETURN_NULL);
		auto result = PhysicalAlter::GetDataInternal(context, chunk, input);
		if (!entry || entry->type != CatalogType::TABLE_ENTRY) {
			return result;
		}
		auto &schema = entry->ParentSchema();
		auto transaction = schema.GetCatalogTransaction(context.client);
		auto &new_name = info->Cast<RenameTableInfo>().new_table_name;
		try {
			auto renamed = schema.GetEntry(transaction, CatalogType::TABLE_ENTRY, new_name);
			RenameInForeignKeys(transaction, renamed->Cast<TableCatalogEntry>(), entry->name);
		} catch (CatalogException &exception) {
			// This type of error would let the transaction commit the rename alone.
			throw TransactionException(ErrorData(exception).RawMessage());
		}
		return result;
	}
};

} // namespace

PhysicalOperator &ReplaceTableRename(PhysicalPlanGenerator &planner, PhysicalOperator &change) {
	auto info = change.type == PhysicalOperatorType::ALTER ? change.Cast<PhysicalAlter>().info.get() : nullptr;
	if (!info || info->type != AlterType::ALTER_TABLE ||
	    info->Cast<AlterTableInfo>().alter_table_type != AlterTableType::RENAME_TABLE) {
		return change;
	}
	return planner.Make<PhysicalTableRename>(std::move(change.Cast<PhysicalAlter>().info),
	                                         change.estimated_cardinality);
}

} // namespace pailfs
