# An unset encryption key becomes the text "None"

**Found by** an independent tester (a model).

**Symptom.** `attach_options={"encryption_key": None}` encrypted the database with the key `None`, and a `bytes` key with its `repr`.

**Cause.** The package passed `str(value)` for every type.

**Fix.** A value must be a string, a number, a list or a path. That also refuses a wrapper whose text is a row of asterisks.

**Cost.** None.

**Test.** `test_encryption_key_must_be_text` in `tests/extension/test_attach_permissions.py`.
