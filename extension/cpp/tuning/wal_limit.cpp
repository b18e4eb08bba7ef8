#include "tuning/wal_limit.hpp"

#include "tuning/wal_bytes.hpp"

namespace pailfs {
namespace {

constexpr const char *SETTING_NAME = "pailfs_max_wal_size";

void ValidateSetting(ClientContext &, SetScope scope, Value &value) {
	if (scope == SetScope::SESSION || scope == SetScope::LOCAL) {
		throw InvalidInputException("pailfs: %s applies to all connections; use SET or SET GLOBAL", SETTING_NAME);
	}
	if (!value.IsNull()) {
		DBConfig::ParseMemoryLimitOrMaximum(StringValue::Get(value));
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

idx_t GetWalLimit(AttachedDatabase &database) {
	Value value;
	if (database.GetDatabase().TryGetCurrentSetting(SETTING_NAME, value) && !value.IsNull()) {
		return DBConfig::ParseMemoryLimitOrMaximum(StringValue::Get(value));
	}
	return get_default_wal_limit(GetCheckpointThreshold(database));
}

} // namespace pailfs
