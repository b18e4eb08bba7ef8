// The kinds of reuse, and the settings that turn them off and limit their memory.
#pragma once

#include "common.hpp"

namespace pailfs {

enum class Lever : uint8_t { PARTIALS, PLANS, EQUALITY, THREAD, PARSING, EXTREMES, BUFFERS, TEMPLATES };
// The names in `pailfs_disabled_reuse` and in the status, in the order of Lever.
constexpr const char *LEVER_NAMES[] = {"partials", "plans",    "equality", "thread",
                                       "parsing",  "extremes", "buffers",  "templates"};

void RegisterReuseSettings(DatabaseInstance &instance);

// Whether `pailfs_reuse` is true for the connection, and `pailfs_disabled_reuse` does not name `lever`.
bool IsReuseEnabled(ClientContext &context, Lever lever);
// The same by the global settings, for work that belongs to no connection.
bool IsReuseEnabled(DatabaseInstance &instance, Lever lever);

// Returns the connection's `pailfs_disabled_reuse`.
string GetDisabledLevers(ClientContext &context);

// Returns the bytes that the entries of all levers may take.
idx_t GetReuseLimit(DatabaseInstance &instance);

} // namespace pailfs
