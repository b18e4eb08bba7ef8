# The test harness could wait for a process that had reused a daemon's pid

**Found by** one failure of `test_benchmark_reports_each_subject[database-shape]`, at a load average near 90 with 32,768 process ids.

**Symptom.** "mount pid=16972 is still running 30.0 s later".

**Cause.** Probably a reused pid: the harness checked it long after the daemon's last client had stopped, and excluded only threads. The run kept
no record of that process, so a daemon that did not exit is not excluded.

**Fix.** `wait_for_mount_exit` ignores a process that started after the daemon was seen. Its error has the process's command line.

**Cost.** None.

**Test.** `test_process_that_has_reused_the_pid_of_a_mount_is_not_awaited` in `tests/workload/test_processes.py`.
