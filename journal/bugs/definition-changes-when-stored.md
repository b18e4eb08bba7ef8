# A definition changed when it was stored, or ended the writer

Found by an independent tester (a model), on the extension's writer. In an imported database of an older format, a view
with named arguments gave 7 on the writer and -7 on readers, a geometry column lost its coordinate system, and a macro
with such a cast ended the writer.

**Cause.** The writer keeps the parsed definition. The format stores less, and a commit by checkpoint serialized it only
after it had committed in memory.

**Fix.** `CheckStoredDefinitions` stores and loads each changed definition before the commit. Below v2.0.0 it compares
the types, and refuses a call of a built-in function whose named arguments are out of order. Comparing the SQL texts
would miss that call: the names survive, and only the binder ignores them.

**Cost.** Such a definition is refused until the format is upgraded. The serialization is unmeasured.

**Test.** `test_old_format_refuses_only_what_it_would_change` in `tests/extension/test_stored_definitions.py`.
