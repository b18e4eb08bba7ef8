// Tells the connections and statements that work for a reader from those of the host's other databases.
#pragma once

#include "common.hpp"

namespace pailfs {

// Whether a statement of the connection has read a reader, or its default database is one. Pins no replica.
bool IsReaderConnection(ClientContext &context);

// To be called after a statement is bound. Whether it changes no database, reads no table but those of readers and
// temporary ones, and belongs to a reader's connection.
bool IsReaderStatement(ClientContext &context, const StatementProperties &properties);

} // namespace pailfs
