// Counts the references to an instance that its readers' background threads hold. If no other remains, the host has
// closed the instance, which must not stay open, with the locks of its local files, until the store answers.
#pragma once

#include "common.hpp"

namespace pailfs {

// To be called by a background thread after it has taken a reference to `instance`, and before it releases that.
void BeginBackgroundWork(const shared_ptr<DatabaseInstance> &instance);
void EndBackgroundWork();

// Counts the reference of `context` for its lifetime, if a background thread has opened it.
void RegisterBackgroundConnection(ClientContext &context);

// Whether the calling thread is between BeginBackgroundWork and EndBackgroundWork.
bool IsBackgroundWork();

// Whether the calling thread does background work for an instance that its host has closed.
bool IsBackgroundWorkAbandoned();

// Logs `message` unless IsBackgroundWorkAbandoned. A host's log storage, such as the CLI's, can refer to state that the
// host destroys with its instance.
void LogWarningUnlessAbandoned(DatabaseInstance &instance, const string &message);

} // namespace pailfs
