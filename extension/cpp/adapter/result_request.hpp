// One statement's use of the result cache, from its lookup to the recording of its result.
#pragma once

#include "adapter/proxy_catalog.hpp"
#include "pailfs-extension/src/reuse/results/bridge.rs.h"
#include "reuse/reuse_cache.hpp"
#include "reuse/statement_key.hpp"

namespace pailfs {

// The state that the statements of an instance share, besides the cache.
struct ResultContext {
	rust::Box<ResultPolicy> policy = create_result_policy();
	mutex lock;
	// The reader of the last result that was recorded.
	Identifier last_alias;
};

class ResultRequest {
public:
	// An EXPLAIN ANALYZE only looks its result up. It runs the real plan, whose profile is what the user asks for.
	ResultRequest(ResultContext &shared, Binder &binder, bool is_explained);

	// To be called before the binder binds. Returns whether it may bind a placeholder instead of the query.
	bool FindResult(const SQLStatement &statement, SelectStatement &query);
	// To be called when `bound_binder` has bound a statement. Replaces the plan after a hit. Otherwise it can wait for
	// an equal request, and prepares the recording.
	void CompletePlan(Binder &bound_binder, BoundStatement &statement);
	// Whether the plan is replaced by a recorded result.
	bool IsHit() const;
	// Returns a line for the profile of an EXPLAIN ANALYZE whose result is recorded, or an empty text.
	string DescribeExplainedResult() const;

	// Any thread of the query can call this.
	void RecordTask(bool has_started);

private:
	struct Entry;

	// Sets `hit` if `entry` is valid for this statement, which pins a version.
	bool TryEntry(std::shared_ptr<const Entry> entry);
	// The same for the daemon's result, unless that is `known_entry` or `reader` is null.
	bool TrySharedEntry(optional_ptr<ProxyCatalog> reader, const std::shared_ptr<const Entry> &known_entry);
	bool CanShareResults(ProxyCatalog &reader) const;
	// Returns the reader that the unbound statement most likely reads, or null.
	optional_ptr<ProxyCatalog> GuessReader(const std::shared_ptr<const Entry> &known_entry) const;
	void SelectKeyOfVariables();
	void PrepareRecording(LogicalOperator &plan);
	void StoreEntry(std::shared_ptr<Entry> entry) const;
	void ReplacePlan(BoundStatement &statement);

	ResultContext &shared;
	ClientContext &context;
	// Null once the statement is bound. The reference keeps a second attempt to bind it from getting this address.
	shared_ptr<Binder> binder;
	const ReuseCache cache;
	StatementKey statement_key {};
	const bool is_explained;
	// `statement_key` with the variables that the statement reads.
	ReuseKey key {};

	std::shared_ptr<const Entry> hit;
	optional_ptr<ProxyCatalog> hit_reader;
	bool is_shared_hit = false;
	// The reader and the key that the daemon has been asked for.
	std::pair<const ProxyCatalog *, ReuseKey> shared_lookup {};
	// Set for a miss that may be recorded.
	std::shared_ptr<NameLookups> lookups;
	std::optional<rust::Box<ResultDraft>> draft;
	mutex claim_lock;
	std::optional<rust::Box<ExecutionClaim>> claim;
};

} // namespace pailfs
