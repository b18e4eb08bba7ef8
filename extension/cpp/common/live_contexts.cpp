#include "common/live_contexts.hpp"

#include "duckdb/main/client_context_state.hpp"

#include <list>
#include <mutex>
#include <pthread.h>

namespace pailfs {
namespace {

struct Entry {
	DatabaseInstance *instance;
	weak_ptr<ClientContext> context;
};

// Held across a fork, so that the child finds `entries` consistent.
mutex entries_lock;
std::list<Entry> entries;

class EntryState : public ClientContextState {
public:
	explicit EntryState(ClientContext &context) {
		lock_guard<mutex> guard(entries_lock);
		entry = entries.insert(entries.end(), {context.db.get(), context.shared_from_this()});
	}
	EntryState(const EntryState &) = delete;
	~EntryState() override {
		lock_guard<mutex> guard(entries_lock);
		entries.erase(entry);
	}

private:
	std::list<Entry>::iterator entry;
};

} // namespace

void RegisterLiveContext(ClientContext &context) {
	static std::once_flag registration;
	std::call_once(registration, [] {
		auto unlock_entries = [] { entries_lock.unlock(); };
		pthread_atfork([] { entries_lock.lock(); }, unlock_entries, unlock_entries);
	});
	context.registered_state->GetOrCreate<EntryState>("pailfs_live_context", context);
}

vector<shared_ptr<ClientContext>> ListLiveContexts(DatabaseInstance &instance) {
	vector<shared_ptr<ClientContext>> contexts;
	lock_guard<mutex> guard(entries_lock);
	for (auto &entry : entries) {
		if (auto context = entry.instance == &instance ? entry.context.lock() : nullptr) {
			contexts.push_back(std::move(context));
		}
	}
	return contexts;
}

} // namespace pailfs
