# `prepare_instance` could not disable local files

**Found by** an independent tester (a model), on the Python package.

**Symptom.** After `SET disabled_filesystems = 'LocalFileSystem'` in the hook, the open failed. An earlier release allowed
it.

**Cause.** The `ATTACH` used the instance's file system to split the URL and to read the container's limits.

**Fix.** Both use a file system object of their own.

**Cost.** None.

**Test.** `test_prepare_instance_can_disable_local_files` in `tests/e2e/test_python_process.py`.
