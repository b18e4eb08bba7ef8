# A stock writer's view changed when it was stored

**Found by** an independent tester (a model), on the mount. In format v1.5.0, a view with named arguments gave 7 on the writer and -7 elsewhere.

**Cause.** That of [definition-changes-when-stored.md](definition-changes-when-stored.md), whose check runs only in the extension's writer.

**Fix.** The names survive in the stored text. The verification creates each new definition that has any again, through the extension, and takes over its refusal.

**Cost.** Below format v2.0.0, each verification lists the functions, which took 33 ms in one run.
A lost coordinate system has [its own refusal](mount-loses-a-coordinate-system.md).

**Test.** `test_definition_that_its_storage_format_changes_is_refused` in `tests/reports/test_mount_verification.py`.
