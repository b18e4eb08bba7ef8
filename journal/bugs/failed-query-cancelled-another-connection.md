# A failed query cancelled another connection's bind

**Found by** an independent tester (a model), on the extension.

**Symptom.** After a query had failed, the same thread's relation on another connection failed with `interrupted` if it
waited for over 1 s.

**Cause.** A wait reads the interrupt flag of the thread's last query. DuckDB sets that flag for any failure, and a relation
is bound without a query.

**Fix.** Each bind makes its connection the thread's current one, and the flag is cleared when a failed query ends.

**Cost.** One more `sigaction` call for each bind on the main thread; unmeasured.

**Test.** `test_earlier_failure_does_not_cancel_the_wait_of_a_bind` in `tests/extension/test_connection_isolation.py`.
