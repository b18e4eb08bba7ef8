// Stops the background threads of readers and writers before `exit` destroys the statics that they use.
#pragma once

namespace pailfs {

// Registers the exit handlers. To be called after the statics that they must precede have been constructed.
void StopThreadsAtExit();

} // namespace pailfs
