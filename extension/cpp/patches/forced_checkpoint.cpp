#include "patches/forced_checkpoint.hpp"

#include "common/volume_files.hpp"
#include "duckdb/catalog/catalog.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "duckdb/transaction/transaction_manager.hpp"

namespace pailfs {
namespace {

struct CheckpointTarget : TableFunctionData {
	explicit CheckpointTarget(Identifier database_name) : database_name(std::move(database_name)) {
	}
	Identifier database_name;
};

unique_ptr<GlobalTableFunctionState> RunForcedCheckpoint(ClientContext &context, TableFunctionInitInput &input) {
	auto &catalog = Catalog::GetCatalog(context, input.bind_data->Cast<CheckpointTarget>().database_name);
	catalog.GetAttached().GetTransactionManager().Checkpoint(context, true);
	return nullptr;
}

} // namespace

void MoveForcedCheckpoints(ClientContext &context, LogicalOperator &plan) {
	for (auto &child : plan.children) {
		MoveForcedCheckpoints(context, *child);
	}
	if (plan.type != LogicalOperatorType::LOGICAL_GET ||
	    plan.Cast<LogicalGet>().function.GetName() != "force_checkpoint") {
		return;
	}
	auto &call = plan.Cast<LogicalGet>();
	auto name = call.parameters.empty() ? DatabaseManager::GetDefaultDatabase(context)
	                                    : Identifier(StringValue::Get(call.parameters[0]));
	auto database = DatabaseManager::Get(context).GetDatabase(context, name);
	if (database && !database->IsReadOnly() && HasPailfsStorage(*database)) {
		call.bind_data = make_uniq<CheckpointTarget>(name);
		call.function.global_initialization = TableFunctionInitialization::INITIALIZE_ON_SCHEDULE;
		call.function.init_global = RunForcedCheckpoint;
		call.function.function = [](ClientContext &, TableFunctionInput &, DataChunk &) {};
	}
}

} // namespace pailfs
