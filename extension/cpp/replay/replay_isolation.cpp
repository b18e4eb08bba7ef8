#include "replay/replay_isolation.hpp"

#include "common/volume_files.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/main/valid_checker.hpp"
#include "duckdb/transaction/meta_transaction.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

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
void SetMask(ValidChecker &checker, DatabaseInstance &instance, bool is_masked) {
	auto settings_source = LocateSettingsSource(checker);
	auto expected = is_masked ? &instance : &GetMaskingInstance();
	// If the layout has changed, the comparison fails and nothing is written.
	__atomic_compare_exchange_n(settings_source, &expected, is_masked ? &GetMaskingInstance() : &instance, false,
	                            __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
}

void MaskInvalidation(DatabaseInstance &instance, bool is_masked) {
	SetMask(ValidChecker::Get(instance), instance, is_masked);
}

// DuckDB does not record which statement has invalidated the instance. So if a statement fails with an error type
// that can invalidate it, any invalidation during that statement is attributed to the host, and takes effect.
struct InvalidationObserver : ClientContextState {
	void QueryBegin(ClientContext &context) override {
		initial_withdrawal_count = InstanceState::Get(*context.db).withdrawal_count;
		rollback_cause = ExceptionType::TRANSACTION;
	}
	void TransactionRollback(MetaTransaction &transaction, ClientContext &, optional_ptr<ErrorData> error) override {
		auto database = transaction.ModifiedDatabase();
		if (error && error->HasError() && !(database && HasPailfsStorage(*database))) {
			rollback_cause = error->Type();
		}
	}
	void QueryEnd(ClientContext &context, optional_ptr<ErrorData> error) override {
		if (!error || !error->HasError()) {
			return;
		}
		// A failed commit reports its cause to TransactionRollback, and has the type TRANSACTION here.
		auto type = error->Type();
		if (type != ExceptionType::FATAL && type != ExceptionType::INTERNAL &&
		    (type != ExceptionType::TRANSACTION || IsConflict(rollback_cause))) {
			return;
		}
		auto &state = InstanceState::Get(*context.db);
		lock_guard<mutex> guard(state.lock);
		auto &is_invalidated = GetInvalidationFlag(ValidChecker::Get(*context.db));
		if (is_invalidated || state.withdrawal_count != initial_withdrawal_count) {
			is_invalidated = state.is_invalidated_by_host = true;
			MaskInvalidation(*context.db, false);
		}
	}

	idx_t initial_withdrawal_count = 0;
	ExceptionType rollback_cause = ExceptionType::TRANSACTION;
};

} // namespace

bool IsConflict(ExceptionType type) {
	return type == ExceptionType::TRANSACTION || type == ExceptionType::CONSTRAINT ||
	       type == ExceptionType::DEPENDENCY || type == ExceptionType::CATALOG || type == ExceptionType::INTERRUPT;
}

InvalidationMask::InvalidationMask(DatabaseInstance &instance)
    : instance(instance), state(InstanceState::Get(instance)) {
	lock_guard<mutex> guard(state.lock);
	state.is_invalidated_by_host |= ValidChecker::IsInvalidated(instance);
	MaskInvalidation(instance, !state.is_invalidated_by_host);
	state.mask_count++;
}

InvalidationMask::~InvalidationMask() {
	lock_guard<mutex> guard(state.lock);
	if (--state.mask_count == 0) {
		MaskInvalidation(instance, false);
	}
}

bool InvalidationMask::WithdrawInvalidation() {
	lock_guard<mutex> guard(state.lock);
	if (state.is_invalidated_by_host || !GetInvalidationFlag(ValidChecker::Get(instance)).exchange(false)) {
		return false;
	}
	state.withdrawal_count++;
	return true;
}

void MaskInvalidation(AttachedDatabase &database) {
	SetMask(ValidChecker::Get(database), database.GetDatabase(), true);
}

bool HasFailedCheckpoint(AttachedDatabase &database) {
	return GetInvalidationFlag(ValidChecker::Get(database));
}

void RegisterInvalidationObserver(ClientContext &context) {
	context.registered_state->GetOrCreate<InvalidationObserver>("pailfs_invalidation");
}

} // namespace pailfs
