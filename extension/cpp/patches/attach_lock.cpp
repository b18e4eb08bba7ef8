#include "patches/attach_lock.hpp"

#include "common/instance_state.hpp"
#include "common/thread_values.hpp"
#include "duckdb/main/client_context_state.hpp"

#include <thread>

namespace pailfs {
namespace {

// How often a connection that waits for the lock checks it, and checks for an interrupt.
constexpr auto INTERRUPT_CHECK_INTERVAL = std::chrono::milliseconds(10);

// The number of nested tasks that this thread is running, now and when it took its first token.
thread_local idx_t task_depth = 0;
thread_local idx_t attach_depth = 0;

vector<std::shared_ptr<ClientContext *>> &GetAttachTokens() {
	return GetThreadValue<vector<std::shared_ptr<ClientContext *>>, struct AttachTokens>();
}

void AcquireLock(ClientContext &context, const string &key) {
	// Outside a task, DuckDB attaches only the main database, before there is another connection.
	if (task_depth == 0) {
		return;
	}
	auto &state = InstanceState::Get(*context.db);
	unique_lock<mutex> guard(state.lock);
	auto &attach_tokens = GetAttachTokens();
	std::shared_ptr<ClientContext *> token;
	// The tasks of one connection share the token, since one can wait for another.
	while ((token = state.attach_tokens[key].lock()) && *token != &context) {
		auto is_held = std::find(attach_tokens.begin(), attach_tokens.end(), token) != attach_tokens.end();
		token.reset();
		if (is_held || context.IsInterrupted()) {
			return;
		}
		guard.unlock();
		std::this_thread::sleep_for(INTERRUPT_CHECK_INTERVAL);
		guard.lock();
	}
	if (!token) {
		for (auto entry = state.attach_tokens.begin(); entry != state.attach_tokens.end();) {
			entry = entry->second.expired() ? state.attach_tokens.erase(entry) : std::next(entry);
		}
		state.attach_tokens[key] = token = std::make_shared<ClientContext *>(&context);
	}
	attach_depth = attach_tokens.empty() ? task_depth : attach_depth;
	attach_tokens.push_back(std::move(token));
}

class AttachLockState : public ClientContextState {
public:
	static AttachLockState &Get(ClientContext &context) {
		return *context.registered_state->GetOrCreate<AttachLockState>("pailfs_attach_lock");
	}
	void QueryBegin(ClientContext &) override {
		is_requested = false;
	}
	void OnTaskStart(ClientContext &context) override {
		task_depth++;
		if (is_requested) {
			AcquireAttachLock(context);
		}
	}
	void OnTaskStop(ClientContext &) override {
		if (task_depth == attach_depth) {
			GetAttachTokens().clear();
		}
		// LOAD registers this state inside a task, so that task calls OnTaskStop without OnTaskStart.
		task_depth -= task_depth > 0;
	}

	atomic<bool> is_requested {false};
	mutex lock;
	vector<string> requested_keys;
};

} // namespace

void RegisterAttachLock(ClientContext &context) {
	AttachLockState::Get(context);
}

void RequestAttachLock(ClientContext &context, const Identifier &name, const string &url) {
	auto &state = AttachLockState::Get(context);
	lock_guard<mutex> guard(state.lock);
	state.is_requested = true;
	// Every connection takes a name before a URL, so no two wait for each other.
	state.requested_keys = {"name " + StringUtil::Lower(name.GetIdentifierName())};
	if (!url.empty()) {
		state.requested_keys.push_back("url " + url);
	}
}

void AcquireAttachLock(ClientContext &context) {
	auto &state = AttachLockState::Get(context);
	unique_lock<mutex> guard(state.lock);
	auto keys = state.requested_keys;
	guard.unlock();
	for (auto &key : keys) {
		AcquireLock(context, key);
	}
}

} // namespace pailfs
