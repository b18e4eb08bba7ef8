#include "replay_isolation.hpp"

#include "duckdb/main/settings.hpp"
#include "duckdb/main/valid_checker.hpp"

namespace pailfs {

PAILFS_EXPOSE_MEMBER(InvalidationFlag, ValidChecker, is_invalidated, atomic<bool>)

namespace {

// DuckDB builds both the invalidation's message and the replay's error around the first line of the root cause.
constexpr idx_t COMPARED_LENGTH = 24;

bool HasSameCause(const string &invalidation_message, const string &error_message) {
	auto first_line = error_message.substr(0, error_message.find('\n'));
	auto cause = first_line.substr(first_line.size() - MinValue(first_line.size(), COMPARED_LENGTH));
	return StringUtil::Contains(invalidation_message, cause);
}

void DisableInvalidation(DatabaseInstance &instance, bool is_disabled) {
	instance.config.SetOption(DisableDatabaseInvalidationSetting::SettingIndex, Value::BOOLEAN(is_disabled));
}

} // namespace

ReplayIsolation::ReplayIsolation(DatabaseInstance &instance) : instance(instance), state(InstanceState::Get(instance)) {
	lock_guard<mutex> guard(state.lock);
	if (state.replay_count == 0) {
		if (ValidChecker::IsInvalidated(instance)) {
			throw IOException("the DuckDB instance has been invalidated: %s",
			                  ValidChecker::InvalidatedMessage(instance));
		}
		state.was_invalidation_disabled = Settings::Get<DisableDatabaseInvalidationSetting>(instance);
		DisableInvalidation(instance, true);
	}
	state.replay_count++;
}

ReplayIsolation::~ReplayIsolation() {
	lock_guard<mutex> guard(state.lock);
	if (--state.replay_count == 0) {
		DisableInvalidation(instance, state.was_invalidation_disabled);
	}
}

void ReplayIsolation::RecordFailure(const ErrorData &error) {
	auto &checker = ValidChecker::Get(instance);
	if (HasSameCause(checker.InvalidatedMessage(), error.RawMessage())) {
		GetInvalidationFlag(checker) = false;
	}
}

} // namespace pailfs
