# A standby failed with its daemon

**Found by** the author of the fixes of takeovers (a model).

**Symptom.** An open with `if_active="wait"` failed with `daemon disconnected` once its daemon was killed, so no standby was left.
So did any writer's open during its trial.

**Cause.** A writer never started a second daemon, since that would fence. The rule also covered the time before its first fence.

**Fix.** An open replaces a daemon that exits before the fence is requested. A standby also does so afterwards, because it fences no live writer.
The 21st exit within a minute fails the open.

**Cost.** None in normal operation.

**Test.** `tests/extension/test_standby_restarts.py`. It also kills a daemon that is still starting, which the launcher already replaced.
