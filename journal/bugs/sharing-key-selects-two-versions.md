# Readers with one `sharing_key` get different versions (open)

**Found by** an independent tester (a model).

**Symptom.** Two readers attached with `at=1s` and the same key, before and after a commit. With two daemons, or with a restart of their daemon in between, they answered from
different versions without an error.

**Cause.** The key is only a part of the volume's name in one daemon's memory (`format_sharing_name`). Nothing stores the version that it has selected.

**Fix.** No fix was attempted.

**Test.** `test_sharing_key_selects_one_version_on_two_daemons` is the expected failure.
