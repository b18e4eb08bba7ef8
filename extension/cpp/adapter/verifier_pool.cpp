#include "adapter/verifier_pool.hpp"

#include "adapter/replica_pool.hpp"
#include "writer/checkpoint_verifier.hpp"

namespace pailfs {
namespace {

class VerifierPool : public ReplicaPool {
public:
	VerifierPool(AttachedDatabase &database, const AttachOptions &options)
	    : ReplicaPool(database.GetDatabase(), database.GetName(), options.options, true), verified_database(database) {
	}

	uint64_t OpenReplica(uint64_t id, rust::Box<Directory> files) const override {
		// The instance's destructor starts with the last checkpoint, and a connection needs `shared_from_this`. This
		// pointer owns nothing. It makes that call work again, and has no effect on an instance that has an owner.
		shared_ptr<DatabaseInstance> instance(&verified_database.GetDatabase(), [](DatabaseInstance *) {});
		auto replayed_bytes = ReplicaPool::OpenReplica(id, std::move(files));
		auto invalid_indexes = ListIndexesOnMissingColumns(*GetReplica(id).database);
		CloseReplica(id);
		CheckReloadedIndexes(invalid_indexes, verified_database);
		return replayed_bytes;
	}

private:
	AttachedDatabase &verified_database;
};

} // namespace

std::shared_ptr<ReplicaHost> CreateCheckpointVerifier(AttachedDatabase &database, const AttachOptions &options) {
	return std::make_shared<VerifierPool>(database, options);
}

} // namespace pailfs
