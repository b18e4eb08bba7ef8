#include "reuse/levers.hpp"

#include "duckdb/storage/buffer_manager.hpp"
#include "pailfs-extension/src/reuse/bridge.rs.h"

namespace pailfs {
namespace {

constexpr const char *REUSE_SETTING = "pailfs_reuse";
constexpr const char *DISABLED_SETTING = "pailfs_disabled_reuse";
constexpr const char *MEMORY_SETTING = "pailfs_reuse_memory";

vector<string> ParseLeverNames(const Value &value) {
	vector<string> names;
	for (auto &name : StringUtil::Split(value.IsNull() ? "" : StringUtil::Lower(value.ToString()), ',')) {
		StringUtil::Trim(name);
		if (!name.empty()) {
			names.push_back(std::move(name));
		}
	}
	return names;
}

void ValidateSwitch(ClientContext &, SetScope, Value &value) {
	if (value.IsNull()) {
		throw InvalidInputException("pailfs: %s must be true or false, not NULL", REUSE_SETTING);
	}
}

void ValidateLeverNames(ClientContext &, SetScope, Value &value) {
	const vector<string> known_names(std::begin(LEVER_NAMES), std::end(LEVER_NAMES));
	for (auto &name : ParseLeverNames(value)) {
		if (std::find(known_names.begin(), known_names.end(), name) == known_names.end()) {
			throw InvalidInputException("pailfs: %s has the unknown name \"%s\"; the names are %s", DISABLED_SETTING,
			                            name, StringUtil::Join(known_names, ", "));
		}
	}
}

void ValidateMemory(ClientContext &, SetScope scope, Value &value) {
	if (scope == SetScope::SESSION || scope == SetScope::LOCAL) {
		throw InvalidInputException("pailfs: %s applies to all connections; use SET or SET GLOBAL", MEMORY_SETTING);
	}
	if (!value.IsNull()) {
		DBConfig::ParseMemoryLimitOrMaximum(value.ToString());
	}
}

// A value from the instance's initial configuration has not been cast or validated.
bool ParseSwitch(const Value &value) {
	auto is_enabled = value.DefaultTryCastAs(LogicalType::BOOLEAN);
	if (!is_enabled) {
		throw InvalidInputException("pailfs: %s must be true or false, not '%s'", REUSE_SETTING, value.ToString());
	}
	return is_enabled->IsNull() || BooleanValue::Get(*is_enabled);
}

template <class SCOPE>
bool IsEnabledIn(SCOPE &scope, Lever lever) {
	Value value;
	if (scope.TryGetCurrentSetting(REUSE_SETTING, value) && !ParseSwitch(value)) {
		return false;
	}
	if (!scope.TryGetCurrentSetting(DISABLED_SETTING, value) ||
	    (value.type().id() == LogicalTypeId::VARCHAR && !value.IsNull() && StringValue::Get(value).empty())) {
		return true;
	}
	auto names = ParseLeverNames(value);
	return std::find(names.begin(), names.end(), LEVER_NAMES[static_cast<idx_t>(lever)]) == names.end();
}

} // namespace

void RegisterReuseSettings(DatabaseInstance &instance) {
	auto &config = instance.config;
	config.AddExtensionOption(REUSE_SETTING, "Whether pailfs readers reuse the work of earlier queries",
	                          LogicalType::BOOLEAN, Value::BOOLEAN(true), ValidateSwitch);
	config.AddExtensionOption(DISABLED_SETTING, "The kinds of reuse that are off, separated by commas",
	                          LogicalType::VARCHAR, Value(""), ValidateLeverNames);
	config.AddExtensionOption(MEMORY_SETTING,
	                          "The part of memory_limit that pailfs readers may keep for reuse. By default an eighth, "
	                          "and at most 128 MiB",
	                          LogicalType::VARCHAR, Value(LogicalType::VARCHAR), ValidateMemory, SetScope::GLOBAL);
}

bool IsReuseEnabled(ClientContext &context, Lever lever) {
	return IsEnabledIn(context, lever);
}

bool IsReuseEnabled(DatabaseInstance &instance, Lever lever) {
	return IsEnabledIn(instance, lever);
}

string GetDisabledLevers(ClientContext &context) {
	Value value;
	return context.TryGetCurrentSetting(DISABLED_SETTING, value) ? value.ToString() : "";
}

idx_t GetReuseLimit(DatabaseInstance &instance) {
	auto memory_limit = BufferManager::GetBufferManager(instance).GetMaxMemory();
	Value value;
	if (instance.TryGetCurrentSetting(MEMORY_SETTING, value) && !value.IsNull()) {
		return MinValue(memory_limit, DBConfig::ParseMemoryLimitOrMaximum(value.ToString()));
	}
	return get_default_reuse_limit(memory_limit);
}

} // namespace pailfs
