#include "workarounds/replay_isolation.hpp"

#include "duckdb/main/settings.hpp"
#include "duckdb/main/valid_checker.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// Whether the commit that failed with `error` has invalidated `instance`, whose message then quotes the cause.
bool IsCauseOfInvalidation(DatabaseInstance &instance, const ErrorData &error) {
	auto message = ValidChecker::InvalidatedMessage(instance);
	for (string prefix : {" during commit: ", "Original commit error: "}) {
		auto start = message.find(prefix);
		if (start != string::npos && GetInvalidationFlag(ValidChecker::Get(instance))) {
			auto cause = message.substr(start + prefix.size());
			cause = cause.substr(0, MinValue(cause.find('\n'), cause.find(". RevertCommit error: ")));
			return StringUtil::Contains(error.RawMessage(), cause);
		}
	}
	return false;
}

// Returns an instance that is never opened, and only has `disable_database_invalidation` set.
DatabaseInstance &GetMaskingInstance() {
	static auto instance = [] {
		auto created = new DatabaseInstance();
		created->config.SetOption(DisableDatabaseInvalidationSetting::SettingIndex, Value::BOOLEAN(true));
		return created;
	}();
	return *instance;
}

// Setting `disable_database_invalidation` on `instance` would also let the host's failed transactions commit. So only
// the instance's own ValidChecker gets the setting, through the reference that is its last member.
void MaskInvalidation(DatabaseInstance &instance, bool is_masked) {
	auto settings_source =
	    reinterpret_cast<DatabaseInstance **>(&GetInvalidationMessage(ValidChecker::Get(instance)) + 1);
	static_assert(sizeof(ValidChecker) == sizeof(mutex) + alignof(string) + sizeof(string) + sizeof(void *));
	__atomic_store_n(settings_source, is_masked ? &GetMaskingInstance() : &instance, __ATOMIC_SEQ_CST);
}

} // namespace

ReplayIsolation::ReplayIsolation(DatabaseInstance &instance) : instance(instance), state(InstanceState::Get(instance)) {
	lock_guard<mutex> guard(state.lock);
	if (ValidChecker::IsInvalidated(instance)) {
		throw IOException("the DuckDB instance has been invalidated: %s", ValidChecker::InvalidatedMessage(instance));
	}
	MaskInvalidation(instance, true);
	state.replay_count++;
}

ReplayIsolation::~ReplayIsolation() {
	lock_guard<mutex> guard(state.lock);
	if (--state.replay_count == 0) {
		MaskInvalidation(instance, false);
	}
}

void ReplayIsolation::RecordFailure(const ErrorData &error) {
	lock_guard<mutex> guard(state.lock);
	if (!state.is_invalidated_by_host && IsCauseOfInvalidation(instance, error)) {
		GetInvalidationFlag(ValidChecker::Get(instance)) = false;
	}
}

void ReplayIsolation::RecordHostFailure(DatabaseInstance &instance, const ErrorData &error) {
	// A query that only lacks memory can have the same message as the replay.
	auto is_failed_commit = error.Type() == ExceptionType::TRANSACTION;
	if (error.Type() == ExceptionType::FATAL || (is_failed_commit && IsCauseOfInvalidation(instance, error))) {
		auto &state = InstanceState::Get(instance);
		lock_guard<mutex> guard(state.lock);
		state.is_invalidated_by_host = true;
		MaskInvalidation(instance, false);
	}
}

} // namespace pailfs
