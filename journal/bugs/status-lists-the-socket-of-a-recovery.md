# `pailfs status` listed the socket of a recovery

**Found by** an independent tester (a model).

**Symptom.** While a writer mount recovered a WAL, the listing had an entry with the state `unknown: invalid type: null`.

**Cause.** The mount serves the recovery's child process on a socket that has the name of a daemon's, and answers a request for its status with `null`.

**Fix.** The listing omits a socket with that answer. A new prefix for the name would not have covered the mounts of earlier releases.

**Test.** `test_status_omits_the_socket_of_a_recovery`.
