# A child that was forked beside running queries hung

**Found by** an independent tester (a model), who also found the cause with gdb.

**Symptom.** If other threads queried a `Reader` during the fork, about one child in 100 to 300 hung in its first request.

**Cause.** libstdc++ implements the atomic operations on a `shared_ptr` with 16 process-wide mutexes. DuckDB takes one for each statement, task and file operation, and a thread of the parent held it at the fork.

**Fix.** The child unlocks all 16 in the extension's fork handler. libstdc++ does not export them, so the first `ATTACH` records the bytes of a `_Sp_locker` for each, and the child runs that class's destructor on copies.
Only the inherited instances, which the child never uses, can have a half-changed pointer.

**Not chosen.** Holding the mutexes across the fork is the usual way. A process can load two copies of the extension, whose handlers would then lock them twice.

**Cost.** It relies on glibc, which allows unlocking a default mutex that is not locked.

**Test.** `test_forked_child_ignores_the_pointer_locks_of_its_parent`, which holds all 16 during the fork.
