#include "writer/sequence_values.hpp"

#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/catalog_entry/sequence_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "private_members.hpp"

#include <deque>

namespace pailfs {
namespace {

constexpr const char *STATE_NAME = "pailfs_sequence_values";
// The `usage_count` of a value that the transaction has not written.
constexpr uint64_t UNUSED = UINT64_MAX;

struct ReservedValues : ClientContextState {
	void TransactionBegin(MetaTransaction &, ClientContext &) override {
		values.clear();
		catalog_versions.clear();
	}

	// A deque never moves its elements.
	std::map<DuckTransaction *, std::deque<SequenceValue>> values;
	// The catalog version at which each transaction has listed the sequences.
	std::map<DuckTransaction *, idx_t> catalog_versions;
};

} // namespace

void ReserveSequenceValues(ClientContext &context, DuckTransaction &transaction) {
	auto state = context.registered_state->GetOrCreate<ReservedValues>(STATE_NAME);
	auto [version, is_first] = state->catalog_versions.try_emplace(&transaction, transaction.catalog_version);
	if (!is_first && std::exchange(version->second, transaction.catalog_version) == transaction.catalog_version) {
		return;
	}
	auto &values = state->values[&transaction];
	auto &usage = GetSequenceUsage(transaction);
	for (auto &schema : transaction.manager.GetDB().GetCatalog().GetSchemas(context)) {
		schema.get().Scan(context, CatalogType::SEQUENCE_ENTRY, [&](CatalogEntry &entry) {
			auto &sequence = entry.Cast<SequenceCatalogEntry>();
			if (usage.count(sequence) == 0) {
				usage.emplace(sequence, values.emplace_back(SequenceValue {&sequence, UNUSED, 0, false, 0}));
			}
		});
	}
}

void SaveSequenceValues(ClientContext &context, DuckTransaction &transaction) {
	auto state = context.registered_state->Get<ReservedValues>(STATE_NAME);
	if (!state) {
		return;
	}
	for (auto &value : std::exchange(state->values[&transaction], {})) {
		GetSequenceUsage(transaction).erase(*value.entry);
		if (value.usage_count != UNUSED) {
			auto data = value.entry->GetData();
			data.usage_count = value.usage_count;
			data.counter = value.counter;
			data.last_value = value.has_last_value ? optional<int64_t>(value.last_value) : nullopt;
			transaction.PushSequenceUsage(*value.entry, data);
		}
	}
}

void SavedSequences::AddUnsavedValues(DuckTransaction &transaction) {
	pending_counts.clear();
	transaction.manager.GetDB().GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		schema.Scan(CatalogType::SEQUENCE_ENTRY, [&](CatalogEntry &entry) {
			auto &sequence = entry.Cast<SequenceCatalogEntry>();
			auto data = sequence.GetData();
			pending_counts[sequence.oid] = data.usage_count;
			if (data.usage_count != saved_counts[sequence.oid]) {
				// An existing undo entry can have been evicted, so this adds another one.
				GetSequenceUsage(transaction).erase(sequence);
				transaction.PushSequenceUsage(sequence, data);
			}
		});
	});
}

void SavedSequences::RecordCommit() {
	saved_counts.swap(pending_counts);
}

} // namespace pailfs
