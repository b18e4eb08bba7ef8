# A template outlived a change of the databases' names

**Finder:** an independent tester (a model). The second symptom was a known issue.

**Symptom:** after two readers had exchanged their aliases, every connection got the other volume's rows. `name.upper()` kept reading the
column after an `ATTACH` as `name`.

**Cause:** an open transaction keeps a database under its old alias, so its text `live` was stored with the alias `previous`, which stayed
valid. Nothing recorded that a function's qualifier had been no database.

**Fix:** a transaction that knows any database by an old name creates no template. A template lists the qualifiers of the calls in its
statement, views, macros and generated columns that were no database, and ends once one is.

**Rejected:** a counter of all attaches in the key. A process that attaches tenants constantly would keep no template.

**Cost:** a new template traverses those syntax trees once. A hit looks up each such qualifier, and most statements have none.

**Tests:** `test_transaction_with_an_old_alias_leaves_no_template`, `test_attachment_with_the_name_of_a_column_takes_its_method_calls`, and two cases of the
differential test.
