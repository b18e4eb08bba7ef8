# A credential in a URL's query is logged

**Found by** an independent tester (a model).

**Symptom.** `open_writer("s3://bucket/v?s3_secret_access_key=...")` failed, with the key in the error, the daemon's log and its command line.

**Cause.** A prefix is literal text, and only the creation of a volume refused a query.

**Fix.** The one URL parser refuses a parameter whose name suggests a credential, after `?`, `&`, `;` or `#`. It cannot refuse every query, since earlier releases created volumes with such prefixes.

**Limit.** A URL that is given to the `pailfs` command, also by functions such as `pailfs.status`, is in that process's arguments until it refuses it.

**Cost.** A volume whose prefix has such a parameter must be moved.

**Test.** `rejects_a_credential_without_quoting_it` in `crates/pailfs-url`, and `test_credential_in_a_url_is_refused_before_a_daemon_starts`.
