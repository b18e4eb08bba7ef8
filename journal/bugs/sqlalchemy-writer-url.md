# The documented writer URL failed with SQLAlchemy 2.0

**Found by** an independent tester (a model), on the client recipes.

**Symptom.** A URL that ended with `%3Fwriter=true` opened a reader of a volume with that suffix.

**Cause.** SQLAlchemy 2.1 decodes the database's name, and 2.0 does not.

**Fix.** In a path without `?`, a `%3F` before the name of an option starts the query.

**Cost.** A volume whose name has such text needs the option `url`.

**Test.** `an_escaped_question_mark_starts_the_query_only_before_an_option` in `crates/pailfs-duckdb/src/attach_options.rs`.
