# An upgrade in place stopped a running process

**Trigger.** `pip install` replaces the binary. A running process then attaches again, or restarts its daemon.

**Cause.** The extension stays loaded, but ran the binary by its path, and got another release's arguments and protocol.

**Fix.** After a binary's first session, the client keeps a descriptor of it, and runs that once the path names another file. The command
starts its background copy from `/proc/self/exe`. A descriptor that the host has closed is detected by its inode, and never closed again.

**Cost.** One descriptor for each binary, for the life of the process, and two `stat` calls for each attach.

**What remains.** A binary that is replaced between `LOAD` and the first attach, or that a wrapper script runs, is not kept.

**Test.** `test_running_process_keeps_its_binary_through_an_upgrade` in `tests/e2e/test_process_lifecycle.py`.
