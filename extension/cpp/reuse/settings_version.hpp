// Detects a change of the global settings by another connection.
//
// A key has the settings of one moment, whereas the parser, the binder and an execution each read them again. So a
// value may be cached only if the version was the same before its key and its first step, and after its last step.
#pragma once

#include "common.hpp"

namespace pailfs {

// Increases with each change of a global setting.
inline idx_t GetSettingsVersion(ClientContext &context) {
	return DBConfig::GetConfig(context).user_settings.GetSettings().version;
}

} // namespace pailfs
