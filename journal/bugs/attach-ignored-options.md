# `ATTACH` ignored some of its options

**Found by** an independent tester (a model), on the extension.

| Symptom | Cause | Fix |
|---|---|---|
| `ATTACH OR REPLACE` of a plain path stayed on a snapshot, or stayed the writer | Only the paths were compared, without the old statement's options | An attachment is kept only if its path alone defined it, and it follows the writer or is the writer |
| `'...?writer=true' (WRITER false)` fenced the live writer | A false value counted as absent | Two different values of `writer`, `takeover`, `if_active`, `lease`, `database` or `main_database` are refused |
| `'...?cache_directory=/x/sales' AS sales` attached under another name | An alias that equalled DuckDB's default name was taken for none | The plan's `AttachInfo` tells whether there is an alias |

**Cost.** `ATTACH OR REPLACE` of a path with `snapshot` or `at` opens it again each time, since it can now select another version.

**Tests.** `tests/extension/test_attach_statements.py`.
