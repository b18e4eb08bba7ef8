#include "workarounds/checkpoint_verifier.hpp"

#include "adapter/replica_pool.hpp"

namespace pailfs {
namespace {

class CheckpointVerifier : public ReplicaPool {
public:
	CheckpointVerifier(AttachedDatabase &database, const AttachOptions &options)
	    : ReplicaPool(database.GetDatabase(), database.GetName(), options.options, true),
	      verified_instance(database.GetDatabase()) {
	}

	uint64_t OpenReplica(uint64_t id, rust::Box<Directory> files) const override {
		// The instance's destructor starts with the last checkpoint, and a connection needs `shared_from_this`. This
		// pointer owns nothing. It makes that call work again, and has no effect on an instance that has an owner.
		shared_ptr<DatabaseInstance> instance(&verified_instance, [](DatabaseInstance *) {});
		auto replayed_bytes = ReplicaPool::OpenReplica(id, std::move(files));
		CloseReplica(id);
		return replayed_bytes;
	}

private:
	DatabaseInstance &verified_instance;
};

} // namespace

std::shared_ptr<ReplicaHost> CreateCheckpointVerifier(AttachedDatabase &database, const AttachOptions &options) {
	return std::make_shared<CheckpointVerifier>(database, options);
}

} // namespace pailfs
