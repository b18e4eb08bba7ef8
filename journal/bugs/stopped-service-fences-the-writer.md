# A service that was stopped in its trial open fenced the live writer

**Finder:** an independent tester (a model).

**Symptom:** a service with a SIGTERM handler and its daemon both got that signal during `open_writer`. The service fenced the live
writer and then exited, which left no writer.

**Cause:** the `ATTACH` blocked the main thread, so Python ran the handler only after the open had replaced its daemon and fenced.

**Fix:** every writer's `ATTACH` runs on a thread, as a standby's did, and a handler's exception interrupts it. The extension had noticed
an interrupt only in a call that was blocked for 1 s. It now also checks before and after each trial open.

**Failed attempt:** in an open by path, that check read the flag of the thread's previous connection. A second tester (a model) showed
that one `interrupt()` of an idle connection then failed every such open. Each attach now follows its own connection, which
`test_interrupt_of_an_idle_connection_cancels_no_open` checks.

**Cost:** one thread during the open. If none can start, the `ATTACH` blocks the handlers as before. A handler that only sets a flag
cancels nothing, and a fence that has been sent can still succeed.

**Test:** `test_service_that_is_stopped_in_its_trial_open_fences_no_writer` in `tests/extension/test_standby_restarts.py`. With its first, small WAL,
the open sometimes needed no log and ended before the signal, so it now has a WAL above 1 MiB.
