// Stops the background threads of readers and writers before `exit` destroys the statics that they use.
#pragma once

#include "common.hpp"

namespace pailfs {

// Registers the exit handlers. To be called after the statics that they must precede have been constructed.
void StopThreadsAtExit();

// In DuckDB's CLI, makes the statements of `context` fail on a reader's thread, and on any other background thread
// once the exit has begun.
void RegisterExitGuard(ClientContext &context);

} // namespace pailfs
