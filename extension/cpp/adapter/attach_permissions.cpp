#include "adapter/attach_permissions.hpp"

#include "adapter/extension_state.hpp"
#include "duckdb/execution/expression_executor_state.hpp"
#include "duckdb/main/settings.hpp"

namespace pailfs {
namespace {

rust::Vec<rust::String> ListDisabledFileSystems(DatabaseInstance &instance) {
	if (!Settings::Get<EnableExternalAccessSetting>(instance.config)) {
		throw PermissionException("pailfs: ATTACH is disabled, because enable_external_access is false");
	}
	rust::Vec<rust::String> names;
	for (auto &name : list_file_system_names()) {
		if (instance.config.file_system->SubSystemIsDisabled(string(name))) {
			names.push_back(name);
		}
	}
	return names;
}

} // namespace

void CheckAttachPermissions(DatabaseInstance &instance, const Options &options) {
	auto disabled_names = ListDisabledFileSystems(instance);
	if (options.is_main_database() && ExtensionState::Get(instance).is_main_database_allowed.exchange(false)) {
		return;
	}
	for (auto &name : disabled_names) {
		if (auto input = options.find_input_for(name); !input.empty()) {
			throw PermissionException("pailfs: ATTACH cannot use %s, because disabled_filesystems contains %s; attach "
			                          "the volume before you disable that file system",
			                          string(input), string(name));
		}
	}
}

ScalarFunction CreateMainDatabasePermitFunction() {
	auto callback = [](DataChunk &input, ExpressionState &state, Vector &result) {
		auto &instance = *state.GetContext().db;
		auto is_allowed = ListDisabledFileSystems(instance).empty();
		ExtensionState::Get(instance).is_main_database_allowed = is_allowed;
		result.Reference(Value::BOOLEAN(is_allowed), count_t(input.size()));
	};
	ScalarFunction function(Identifier("pailfs_allow_main_database"), {}, LogicalType::BOOLEAN, callback);
	function.SetVolatile();
	function.SetFallible();
	return function;
}

} // namespace pailfs
