# A credential in a URL's query is logged

**Found by** an independent tester (a model).

**Symptom.** `open_writer("s3://bucket/v?s3_secret_access_key=...")` failed, with the key in the error, the daemon's log and its command line.

**Cause.** A prefix is literal text, and only the creation of a volume refused a query.

**Fix.** The one URL parser refuses a parameter whose name suggests a credential, after `?`, `&`, `;` or `#`. It cannot refuse every query, since earlier releases created volumes with such prefixes.

**Second fix.** Functions such as `pailfs.status` put the URL into the arguments of the `pailfs` command. They now first send a URL with `@`, `?`, `&`, `;` or `#` to the same parser, on the standard input of a hidden command.

**Limit.** A URL that a user gives to the `pailfs` command is in its arguments until it refuses it. No fix is possible: the kernel shows them before the program's first instruction.

**Cost.** A volume whose prefix has such a parameter must be moved.

**Test.** `rejects_a_credential_without_quoting_it` in `crates/pailfs-url`, `test_credential_in_a_url_is_refused_before_a_daemon_starts` and `test_credential_in_a_url_is_no_argument_of_a_command`.

The expected failure of the limit is in `tests/known_issues/test_credentials.py`.
