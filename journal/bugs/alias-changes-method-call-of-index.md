# An index admitted duplicates under the alias of its column

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a unique index on `code.get_key(code)` admitted a duplicate once the volume was attached as `code`. A macro's body with a
parameter of that name does the same.

**Cause:** DuckDB takes the qualifier for the database, and passes one argument fewer. That binds if the macro has a default or an
overload.

**Fix:** a call is refused if its qualifier is both the alias and a column or parameter, and its macro accepts both argument counts. A
reader skips the index, a writer's `ATTACH` fails with the remedy, and so does `CREATE INDEX`. No attempt failed.

**Cost:** the refused `ATTACH` can already have fenced the previous writer. Nothing records the creator's alias, so an index that an
earlier release has created under this one is refused too, and the remedy includes its recreation.

**Tests:** `test_writer_is_refused_under_an_alias_that_changes_a_method_call` and
`test_new_index_can_contain_the_alias_only_if_it_is_no_method_call`.
