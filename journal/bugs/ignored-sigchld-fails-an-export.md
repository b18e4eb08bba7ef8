# An ignored SIGCHLD made `export` fail

**Found by** an independent tester (a model), on the commands, as a lead.

**Symptom.** If its parent ignored SIGCHLD, the `export` of a version with a WAL failed with "No child processes".

**Cause.** That setting survives `exec`, and makes the kernel discard the exit status of the Python process that applies the WAL.

**Fix.** Every command starts by restoring the default action, since `run` and a mount also wait for children.

**Cost.** The command of `run` no longer inherits an ignored SIGCHLD.

**Test.** `test_commands_get_exit_codes_if_the_parent_ignores_sigchld`.
