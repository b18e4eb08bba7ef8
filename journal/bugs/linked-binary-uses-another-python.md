# A linked binary used another Python

**Found by** an independent tester (a model), on the mount. With `/usr/local/bin/pailfs` as a link, every commit was refused.

**Cause.** The `python3` beside the link had precedence over that beside the binary.

**Fix.** The order is reversed. **Cost.** A link from an environment to a binary that has another `python3` beside it needs `PAILFS_PYTHON`.

**Test.** `test_linked_binary_uses_the_python_of_its_installation` in `tests/reports/test_mount_replays.py`.
