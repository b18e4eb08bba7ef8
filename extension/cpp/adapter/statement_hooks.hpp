// Inspects each statement when it is bound: an ATTACH of a volume, a SET, and a change to a reader.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterStatementHooks(DatabaseInstance &instance);

// Returns the name of an attachment without an alias. `path` is a volume's URL or a file name.
Identifier DeriveDatabaseName(const string &path);

} // namespace pailfs
