#include "tuning/wal_limit.hpp"

#include "tuning/wal_bytes.hpp"

namespace pailfs {
namespace {

constexpr const char *SETTING_NAME = "pailfs_max_wal_size";

idx_t ParseLimit(const Value &value) {
	try {
		return DBConfig::ParseMemoryLimitOrMaximum(value.ToString());
	} catch (std::exception &exception) {
		throw InvalidInputException("pailfs: %s must be a size such as '1GB', not '%s': %s", SETTING_NAME,
		                            value.ToString(), ErrorData(exception).RawMessage());
	}
}

void ValidateSetting(ClientContext &, SetScope scope, Value &value) {
	if (scope == SetScope::SESSION || scope == SetScope::LOCAL) {
		throw InvalidInputException("pailfs: %s applies to all connections; use SET or SET GLOBAL", SETTING_NAME);
	}
	if (!value.IsNull()) {
		ParseLimit(value);
	}
}

} // namespace

void RegisterWalLimitSetting(DatabaseInstance &instance) {
	instance.config.AddExtensionOption(SETTING_NAME,
	                                   "The WAL size at which a pailfs writer cancels the transactions that prevent a "
	                                   "checkpoint. By default four times checkpoint_threshold, from 64 to 256 MiB",
	                                   LogicalType::VARCHAR, Value(LogicalType::VARCHAR), ValidateSetting,
	                                   SetScope::GLOBAL);
}

void CheckWalLimitSetting(DatabaseInstance &instance) {
	if (Value value; instance.TryGetCurrentSetting(SETTING_NAME, value) && !value.IsNull()) {
		ParseLimit(value);
	}
}

idx_t GetWalLimit(AttachedDatabase &database) {
	Value value;
	if (database.GetDatabase().TryGetCurrentSetting(SETTING_NAME, value) && !value.IsNull()) {
		return ParseLimit(value);
	}
	return get_default_wal_limit(GetCheckpointThreshold(database));
}

} // namespace pailfs
