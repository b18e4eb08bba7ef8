#include "replay/stored_keys.hpp"

#include "common/background_references.hpp"
#include "common/tables.hpp"
#include "duckdb/logging/logger.hpp"
#include "private_members.hpp"
#include "replay/index_session.hpp"
#include "replay/storage_upgrade.hpp"
#include "replay/stored_key_scans.hpp"
#include "replay/verified_index.hpp"
#include "tuning/delta_index.hpp"

namespace pailfs {
namespace {

// The stored properties of an index, which its binding discards.
struct IndexOrigin {
	IndexOrigin(shared_ptr<IndexEntry> entry_p, AttachedDatabase &database)
	    : entry(std::move(entry_p)), is_constraint(GetOwnedIndex(*entry)->IsBound()) {
		auto &index = *GetOwnedIndex(*entry);
		auto delta = DeltaIndex::FindDelta(*entry).get();
		if (is_constraint && !(delta && delta->stored_info)) {
			storage_version = index.Cast<ART>().storage_version;
			return;
		}
		auto &info = delta && delta->stored_info ? *delta->stored_info : index.Cast<UnboundIndex>().GetStorageInfo();
		if (auto option = info.options.find("storage_version"); option != info.options.end()) {
			storage_version = static_cast<StorageVersion>(option->second.GetValue<uint64_t>());
		}
		auto has_several_schemas =
		    !is_constraint && ListDependencySchemas(index.Cast<UnboundIndex>().GetCreateInfo()).size() > 1;
		has_record = VerifiedIndex::HasRecord(info, database, has_several_schemas);
	}

	shared_ptr<IndexEntry> entry;
	bool is_constraint;
	StorageVersion storage_version = StorageVersion::INVALID;
	bool has_record = false;
};

bool NeedsVerification(const IndexOrigin &origin, const ART &index) {
	auto depends_on_release = !origin.is_constraint;
	for (auto &key : index.unbound_expressions) {
		if (key->GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF) {
			return true;
		}
		auto type = key->GetReturnType().id();
		depends_on_release |= type == LogicalTypeId::GEOMETRY || type == LogicalTypeId::TIME_TZ;
	}
	return depends_on_release &&
	       (origin.storage_version < StorageVersion::V2_0_0 || ReadCreatorRelease(index.db) == "v2.0.0");
}

DataTable &FindStorage(DataTableInfo &info) {
	for (DuckTableEntry &table : ListCommittedTables(info.GetDB())) {
		if (table.GetStorage().GetDataTableInfo().get() == &info) {
			return table.GetStorage();
		}
	}
	throw IOException("pailfs: the replayed table %s has a new index, and is not in the catalog", info.GetTableName());
}

VerifiedIndex &ReplaceIndex(IndexEntry &entry) {
	auto &index = GetOwnedIndex(entry);
	index = VerifiedIndex::TakeKeys(index->Cast<ART>());
	return static_cast<VerifiedIndex &>(*index);
}

void VerifyIndex(VerifiedIndex &index, DataTableInfo &table, bool is_ambiguous) {
	// DuckDB 1.5 numbers the storage versions differently, and 2.0.1 checks no constraint on legacy keys.
	if (index.HasLegacyGeometryKeys()) {
		index.storage_version = StorageVersion::V1_5_0;
	}
	if (table.GetDB().IsReadOnly() || is_ambiguous || !HasKeysOfTable(index, FindStorage(table))) {
		index.DisableIndex();
	}
}

// Returns the message of an error that the rows, the expression or `memory_limit` cause, and throws any other.
string TryRebuildIndex(IndexEntry &entry, DataTable &table) {
	auto &stored_index = GetOwnedIndex(entry)->Cast<ART>();
	try {
		auto index = make_uniq<VerifiedIndex>(stored_index, stored_index.GetConstraintType());
		AppendKeysOfTable(*index, table);
		GetOwnedIndex(entry) = std::move(index);
	} catch (std::exception &exception) {
		ErrorData error(exception);
		if (error.Type() != ExceptionType::CONSTRAINT && error.Type() != ExceptionType::OUT_OF_MEMORY &&
		    error.Type() != ExceptionType::INTERNAL && !Exception::IsExecutionError(error.Type())) {
			throw;
		}
		return error.RawMessage();
	}
	GetDeltas(entry).Reset();
	return {};
}

} // namespace

void StoredKeys::RecordLoadedTable(DataTable &table) {
	if (auto row_count = table.GetTotalRows(); should_verify_plain_indexes(row_count)) {
		for (auto entry : table.GetDataTableInfo()->GetIndexes().IndexEntries()) {
			small_table_row_counts[entry->GetIndexOid()] = row_count;
		}
	}
}

void StoredKeys::InspectIndexes(DataTableInfo &table, const std::function<void()> &bind_indexes,
                                const unordered_set<idx_t> &ambiguous_oids) {
	vector<IndexOrigin> origins;
	for (auto entry : table.GetIndexes().IndexEntries()) {
		auto is_art = entry->GetIndexType() == ART::TYPE_NAME || DeltaIndex::FindDelta(*entry);
		if (is_art && inspected_oids.insert(entry->GetIndexOid()).second) {
			origins.emplace_back(entry, table.GetDB());
		}
	}
	bind_indexes();
	for (auto &origin : origins) {
		auto &entry = *origin.entry;
		if (entry.GetBindState() != IndexBindState::BOUND || (origin.has_record && table.GetDB().IsReadOnly())) {
			continue;
		}
		auto row_count = small_table_row_counts.find(entry.GetIndexOid());
		auto is_small = !origin.is_constraint && row_count != small_table_row_counts.end();
		// A replica would scan the table for every lookup, which is cheap only for one row group.
		auto is_distrusted = is_small && (!table.GetDB().IsReadOnly() || row_count->second <= DEFAULT_ROW_GROUP_SIZE);
		has_unrecorded_index |= is_small && !origin.has_record;
		if (origin.has_record) {
			ReplaceIndex(entry);
		} else if (is_distrusted || NeedsVerification(origin, GetOwnedIndex(entry)->Cast<ART>())) {
			has_unrecorded_index = true;
			VerifyIndex(ReplaceIndex(entry), table, ambiguous_oids.count(entry.GetIndexOid()) > 0);
		}
	}
}

void StoredKeys::RebuildIndexes(AttachedDatabase &database, const unordered_set<idx_t> &ambiguous_oids) {
	for (DuckTableEntry &table : ListCommittedTables(database)) {
		for (auto entry : table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
			auto index = dynamic_cast<VerifiedIndex *>(GetOwnedIndex(*entry).get());
			if (!index || !index->IsDisabled()) {
				continue;
			}
			if (ambiguous_oids.count(entry->GetIndexOid()) > 0) {
				build_errors[entry->GetIndexOid()] =
				    "a macro or type that several of its schemas have is not qualified";
				continue;
			}
			LogWarningUnlessAbandoned(database.GetDatabase(),
			                          StringUtil::Format("pailfs: index %s does not match table %s, and is built again",
			                                             entry->GetName(), table.name));
			if (auto message = TryRebuildIndex(*entry, table.GetStorage()); !message.empty()) {
				build_errors[entry->GetIndexOid()] = message;
			}
		}
	}
}

void StoredKeys::CheckTable(DuckTableEntry &table) const {
	for (auto entry : table.GetStorage().GetDataTableInfo()->GetIndexes().IndexEntries()) {
		if (auto error = build_errors.find(entry->GetIndexOid()); error != build_errors.end()) {
			throw TransactionException("pailfs: index %s of table %s was written with other settings, or by another "
			                           "release of DuckDB, and could not be built again (%s); drop it in a transaction "
			                           "of its own, remove that cause, and create it again",
			                           entry->GetName(), table.name, error->second);
		}
	}
}

} // namespace pailfs
