#include "patches/replica_sequences.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp"
#include "duckdb/function/scalar/sequence_utils.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "replay/replay_manager.hpp"

namespace pailfs {
namespace {

// Both functions have this callback.
atomic<init_local_state_t> stock_initializer {nullptr};

unique_ptr<FunctionLocalState> CreateSequenceState(ExpressionState &state, const BoundFunctionExpression &call,
                                                   FunctionData *bind_data) {
	if (bind_data && !ReplayManager::GetReplayedDatabase()) {
		auto &sequence = bind_data->Cast<NextvalBindData>().sequence;
		auto &database = sequence.ParentCatalog().GetAttached();
		if (database.IsReadOnly() && HasPailfsStorage(database)) {
			throw InvalidInputException("Cannot change sequence %s, whose database is attached in read-only mode; run "
			                            "this statement on the writer",
			                            sequence.name);
		}
	}
	return stock_initializer.load()(state, call, bind_data);
}

} // namespace

void ProtectReplicaSequences(DatabaseInstance &instance) {
	for (auto name : {"nextval", "setval"}) {
		auto &entry = ExtensionLoader(instance, "pailfs").GetFunction(Identifier(name));
		entry.functions.ApplyToFunctions([](ScalarFunction &function) {
			if (function.GetInitStateCallback() != CreateSequenceState) {
				stock_initializer = function.GetInitStateCallback();
				function.SetInitStateCallback(CreateSequenceState);
			}
		});
	}
}

} // namespace pailfs
