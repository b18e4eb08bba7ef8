// Makes the attachment with `main_database=true` the default database of every connection of its instance.
#pragma once

#include "common.hpp"

namespace pailfs {

// Lets `context` follow SetMainDatabase.
void RegisterDefaultDatabase(ClientContext &context);

// To be called by the ATTACH of `name` on `context`. Once that has succeeded, each connection changes its default
// before its next statement. Only a connection other than `context` that has set its search path keeps that path.
void SetMainDatabase(ClientContext &context, const Identifier &name);

} // namespace pailfs
