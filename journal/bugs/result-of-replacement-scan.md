# A query on a Python relation returned another relation's result

**Finder:** an independent tester (a model).

**Symptom:** `execute("SELECT sum(amount) FROM rel")` kept its first result after the Python variable `rel` had been assigned another relation.

**Cause:** the client's replacement scan substitutes the relation's query for the name. The result's key had only the name. A data frame
was never affected, because its scan is not on the allowlist, but a relation reads only the volume's tables.

**Fix:** `name_lookups.cpp` adds a replacement scan in front of the connection's, which replaces nothing and prevents the recording.

**Test:** `test_relation_in_a_python_variable_prevents_reuse` in `tests/extension/test_result_keys.py`.
