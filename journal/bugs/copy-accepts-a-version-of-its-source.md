# A copy accepted a version of its source

**Trigger.** A reader of a repeated copy gets the `min_version` of a commit that the source has made since the last copy.

**Symptom.** It answered without that commit.

**Cause.** Both volumes counted their versions from 1.

**Fix.** The target has its own series of versions, and stores the source's version. [The design](../copy-versions.md) has the options, the
limits and the cost.

**Test.** `tests/e2e/test_copy_versions.py`.
