# A terminated export left its work directory

**Found by** an independent tester (a model), on the operator's commands.

**Symptom.** After SIGTERM, `.pailfs-export-*` remained.

**Cause.** The daemon of the killed Python process created the directory again while it closed. A single-file export also created the
directory before it handled signals.

**Fix.** The command adopts that daemon as a subreaper, and waits for it, but for no child that it has inherited. It creates the directory only once it handles signals.

**Cost.** An interrupted or failed export can take up to 20 s longer to exit.

**Test.** `test_terminated_export_leaves_no_work_directory`.
