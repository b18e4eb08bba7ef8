# A killed `sudo` command blocked the writers of a `file://` volume

**Finder:** an independent tester (a model), on a local directory.

**Symptom:** After root's `pailfs retention` was killed, the volume's owner could never open a writer.

**Cause:** A change must remove the staged changes of its key, and the dead one belonged to root.

**Fix:** Root gives its staged change to the owner of the volume's directory. Two unprivileged users that share a volume still
need a umask that lets each write the other's directories.

**Rejected:** renaming the other directory needs no permission, but a rename that has already resolved its path could then land
after the check.

**Cost:** Two `chown` calls for each write; not measured.

**Test:** `test_staged_change_of_root_belongs_to_the_volumes_owner` in `tests/e2e/test_local_faults.py`.
