#include "adapter/parallel_close.hpp"

#include "adapter/writer_catalog.hpp"
#include "duckdb/logging/logger.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "pailfs-extension/src/closes/bridge.rs.h"

namespace pailfs {
namespace {

struct InstanceClose : CloseHost {
	InstanceClose(vector<WriterCatalog *> catalogs, WriterCatalog &first_catalog,
	              const std::function<void()> &run_first_checkpoint)
	    : catalogs(std::move(catalogs)), first_catalog(first_catalog), run_first_checkpoint(run_first_checkpoint),
	      should_checkpoint(first_catalog.GetDatabase().config.options.checkpoint_on_shutdown &&
		                    !Exception::UncaughtException() &&
		                    !ValidChecker::IsInvalidated(first_catalog.GetDatabase())) {
	}

	void CloseWriter(size_t index) const override {
		auto &catalog = *catalogs[index];
		auto &database = catalog.GetAttached();
		try {
			if (&catalog == &first_catalog) {
				run_first_checkpoint();
			} else if (should_checkpoint && !ValidChecker::IsInvalidated(database)) {
				CheckpointOptions options;
				options.wal_action = CheckpointWALAction::DELETE_WAL;
				database.GetStorageManager().CreateCheckpoint(QueryContext(), options);
			}
		} catch (std::exception &exception) {
			LogFailure(database, exception);
		}
		// DuckDB's own close then skips the checkpoint, as for any failed writer.
		close_session(*catalog.writer);
	}

	// Every commit is saved without the checkpoint.
	static void LogFailure(AttachedDatabase &database, const std::exception &exception) {
		try {
			DUCKDB_LOG_ERROR(database.GetDatabase(), "pailfs: the last checkpoint of %s has failed: %s",
			                 database.GetName().GetIdentifierName(), ErrorData(exception).Message());
		} catch (...) { // NOLINT(bugprone-empty-catch): a host's log storage can throw
		}
	}

	const vector<WriterCatalog *> catalogs;
	WriterCatalog &first_catalog;
	const std::function<void()> &run_first_checkpoint;
	// The conditions of `AttachedDatabase::Close`.
	const bool should_checkpoint;
};

} // namespace

void WriterList::AddWriter(WriterCatalog &catalog) {
	lock_guard<mutex> guard(lock);
	weak_instance = catalog.GetDatabase().shared_from_this();
	catalogs.push_back(&catalog);
}

void WriterList::RemoveWriter(WriterCatalog &catalog) {
	lock_guard<mutex> guard(lock);
	catalogs.erase(std::remove(catalogs.begin(), catalogs.end(), &catalog), catalogs.end());
}

void WriterList::CloseWriters(WriterCatalog &first_catalog, const std::function<void()> &run_first_checkpoint) {
	unique_lock<mutex> guard(lock);
	if (!weak_instance.expired() || catalogs.size() < 2) {
		return;
	}
	InstanceClose close(std::exchange(catalogs, {}), first_catalog, run_first_checkpoint);
	guard.unlock();
	// One pointer without ownership for all threads, whose own would race. See verifier_pool.cpp.
	shared_ptr<DatabaseInstance> instance(&first_catalog.GetDatabase(), [](DatabaseInstance *) {});
	close_writers(close, close.catalogs.size(), BufferManager::GetBufferManager(*instance).GetMaxMemory());
}

} // namespace pailfs
