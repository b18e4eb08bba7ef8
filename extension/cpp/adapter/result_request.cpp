#include "adapter/result_request.hpp"

#include "duckdb/main/database_manager.hpp"
#include "duckdb/planner/binder.hpp"
#include "reuse/allowlist.hpp"
#include "reuse/result_rows.hpp"
#include "reuse/scan_dependencies.hpp"

namespace pailfs {
namespace {

rust::Vec<rust::String> ConvertNames(const vector<string> &names) {
	rust::Vec<rust::String> converted;
	std::copy(names.begin(), names.end(), std::back_inserter(converted));
	return converted;
}

vector<string> ConvertNames(rust::Slice<const rust::String> names) {
	return {names.begin(), names.end()};
}

} // namespace

// Either a result, or the variables whose values complete the key of a statement's results.
struct ResultRequest::Entry : ReusedValue {
	Entry(idx_t attachment_oid, rust::Box<StoredResult> result)
	    : result(std::make_unique<rust::Box<StoredResult>>(std::move(result))), attachment_oid(attachment_oid) {
	}
	explicit Entry(vector<string> variables) : variables(std::move(variables)) {
	}

	std::unique_ptr<rust::Box<StoredResult>> result;
	idx_t attachment_oid = 0;
	vector<string> variables;
};

ResultRequest::ResultRequest(ResultContext &shared, Binder &binder, bool is_explained)
    : shared(shared), context(binder.context), binder(binder.shared_from_this()), cache(*context.db, Lever::RESULTS),
      is_explained(is_explained) {
}

bool ResultRequest::FindResult(const SQLStatement &statement, SelectStatement &query) {
	auto count_request = [&](ReuseKey counted_key) { return NumericCast<uint32_t>(cache.CountRequest(counted_key)); };
	auto request_count = count_request(ComputeTextKey(*binder, statement));
	auto is_candidate =
	    is_explained || request_count > 1 || !shared.policy->is_selective() || shared.policy->admit_miss(1);
	auto computed_key = is_candidate ? ComputeStatementKey(*binder, query) : std::nullopt;
	if (!computed_key) {
		return false;
	}
	statement_key = *computed_key;
	key = statement_key.key;
	auto entry = cache.FindValue<Entry>(key);
	if (entry && !entry->result) {
		key = AddVariables(context, key, entry->variables);
		request_count = count_request(key);
		entry = cache.FindValue<Entry>(key);
	}
	if (TryEntry(entry)) {
		return IsHit();
	}
	auto is_outdated = entry && entry->result;
	if (!is_explained &&
	    !(is_outdated ? shared.policy->admit_replacement(**entry->result) : shared.policy->admit_miss(request_count))) {
		return false;
	}
	if (!TrySharedEntry(GuessReader(entry), entry) && !is_explained) {
		lookups = NameLookups::Observe(*binder);
	}
	return IsHit();
}

optional_ptr<ProxyCatalog> ResultRequest::GuessReader(const std::shared_ptr<const Entry> &known_entry) const {
	if (known_entry && known_entry->result) {
		return ProxyCatalog::FindReader(context, Identifier(string((*known_entry->result)->get_alias())));
	}
	if (auto reader = ProxyCatalog::FindReader(context, DatabaseManager::TryGetDefaultDatabase(context))) {
		return reader;
	}
	unique_lock<mutex> guard(shared.lock);
	auto alias = shared.last_alias;
	guard.unlock();
	return ProxyCatalog::FindReader(context, alias);
}

bool ResultRequest::TryEntry(std::shared_ptr<const Entry> entry) {
	if (!entry || !entry->result) {
		return false;
	}
	auto &result = **entry->result;
	auto reader = ProxyCatalog::FindReader(context, Identifier(string(result.get_alias())));
	const ResolvedNames names {ConvertNames(result.get_functions()), ConvertNames(result.get_schemas())};
	if (!reader || reader->GetAttached().oid != entry->attachment_oid || !names.AreUnchanged(context) ||
	    !result.is_valid_at(*reader->reader, reader->GetVersion(context))) {
		return false;
	}
	// A result without a payload is too large, so the statement runs without a recording.
	if (!result.get_payload().empty()) {
		// Throws if the transaction has been revoked.
		binder->GetStatementProperties().RegisterDBRead(*reader, context);
		hit = std::move(entry);
		hit_reader = reader;
	}
	return true;
}

bool ResultRequest::CanShareResults(ProxyCatalog &reader) const {
	return statement_key.is_portable && !reader.IsEncrypted() && IsReuseEnabled(context, Lever::SHARED_RESULTS);
}

bool ResultRequest::TrySharedEntry(optional_ptr<ProxyCatalog> reader, const std::shared_ptr<const Entry> &known_entry) {
	if (!reader || !CanShareResults(*reader) || (shared_lookup.first == reader.get() && shared_lookup.second == key)) {
		return false;
	}
	shared_lookup = {reader.get(), key};
	auto oid = reader->GetAttached().oid;
	auto is_known = known_entry && known_entry->result && known_entry->attachment_oid == oid;
	auto fetched = fetch_shared_result(*reader->reader, key, reader->GetName().GetIdentifierName(),
	                                   is_known ? (*known_entry->result)->get_version() : 0);
	if (!fetched->is_found()) {
		return false;
	}
	auto entry = std::make_shared<Entry>(oid, fetched->take_result());
	if (!TryEntry(entry)) {
		return false;
	}
	is_shared_hit = true;
	StoreEntry(std::move(entry));
	return true;
}

void ResultRequest::CompletePlan(Binder &bound_binder, BoundStatement &statement) {
	if (binder.get() != &bound_binder) {
		return;
	}
	if (lookups && lookups->IsReusable(context) && IsDeterministicPlan(context, *statement.plan)) {
		PrepareRecording(*statement.plan);
	}
	if (IsHit()) {
		ReplacePlan(statement);
	}
	binder = nullptr;
}

void ResultRequest::SelectKeyOfVariables() {
	key = statement_key.key;
	if (lookups->variables.empty()) {
		return;
	}
	auto entry = std::make_shared<Entry>(lookups->variables);
	auto bytes = sizeof(Entry) + StringUtil::Join(entry->variables, string(sizeof(string), ' ')).size();
	cache.InsertValue(key, std::move(entry), bytes, true);
	key = AddVariables(context, key, lookups->variables);
}

void ResultRequest::PrepareRecording(LogicalOperator &plan) {
	auto alias = lookups->replica->GetName();
	auto oid = lookups->replica->oid;
	auto reader = ProxyCatalog::FindReader(context, alias);
	if (!reader || reader->GetAttached().oid != oid || ClientConfig::GetConfig(context).get_result_collector) {
		return;
	}
	SelectKeyOfVariables();
	auto version = reader->GetVersion(context);
	auto new_claim = shared.policy->claim_or_wait(key, oid, version);
	context.BlockingInterruptCheck();
	// An equal request can also have ended while this one was bound.
	if (auto entry = cache.FindValue<Entry>(key); TryEntry(entry) || TrySharedEntry(reader, entry)) {
		return;
	}
	cache.RecordMisses();
	auto is_shared = CanShareResults(*reader);
	if (is_shared) {
		ReuseCache(*context.db, Lever::SHARED_RESULTS).RecordMisses();
		lock_guard<mutex> guard(shared.lock);
		shared.last_alias = alias;
	}
	draft = create_result_draft(alias.GetIdentifierName(), ConvertNames(lookups->names.functions),
	                            ConvertNames(lookups->names.schemas), version);
	AddScanDependencies(context, plan, **draft);
	shared.policy->record_miss(*reader->reader, **draft);
	{
		lock_guard<mutex> guard(claim_lock);
		claim = std::move(new_claim);
	}
	RecordNextResult(context, [this, &source = *reader->reader, oid, is_shared](const string &payload) {
		auto result = (*draft)->complete_result({const_data_ptr_cast(payload.data()), payload.size()});
		auto entry = std::make_shared<Entry>(oid, std::move(result));
		StoreEntry(entry);
		if (is_shared) {
			(*entry->result)->share_result(source, key);
		}
		lock_guard<mutex> guard(claim_lock);
		claim.reset();
	});
}

void ResultRequest::StoreEntry(std::shared_ptr<Entry> entry) const {
	auto &result = **entry->result;
	// A transaction on an old version must not displace the current one's result.
	auto previous = cache.FindValue<Entry>(key);
	if (!previous || !previous->result || previous->attachment_oid != entry->attachment_oid ||
	    (*previous->result)->get_version() <= result.get_version()) {
		cache.InsertValue(key, std::move(entry), sizeof(Entry) + result.count_bytes(), result.is_cheap());
	}
}

void ResultRequest::ReplacePlan(BoundStatement &statement) {
	auto &result = **hit->result;
	InsertionOrderPreservingMap<string> origin;
	origin["Reused result"] = "computed at version " + to_string(result.get_version());
	statement = BindRecordedResult(*binder, result.get_payload(), hit, std::move(origin));
	cache.RecordHits();
	if (is_shared_hit) {
		ReuseCache(*context.db, Lever::SHARED_RESULTS).RecordHits();
	}
	shared.policy->record_hit(*hit_reader->reader, result);
}

bool ResultRequest::IsHit() const {
	return hit && !is_explained;
}

string ResultRequest::DescribeExplainedResult() const {
	if (!hit || !is_explained) {
		return "";
	}
	return StringUtil::Format("Reused result: computed at version %d. Only EXPLAIN ANALYZE runs the plan below.\n",
	                          (*hit->result)->get_version());
}

void ResultRequest::RecordTask(bool has_started) {
	lock_guard<mutex> guard(claim_lock);
	if (claim) {
		(*claim)->record_task(has_started);
	}
}

} // namespace pailfs
