# One URL selected two volumes

**Trigger.** `s3://bucket/sales /`. The commands used the prefix `sales `, while `ATTACH` and Python read `sales`, and fenced its writer.

**Cause.** A URL was parsed again after it had been printed, and printing dropped the slash that protects trailing whitespace. The extension
had a normalizer of its own that did so. So did the text of a parsed URL, which reached the target of `copy`, `list`, `status` and a mount's recovery.
Python and a mount's recovery also put a literal URL into the path of an `ATTACH`, where `?` or `%3Fwriter=true` starts the options.

**Fix.** `pailfs-url` is the only parser, and its text parses to the same URL. A path that only repeats the option `url` has no query.
A new volume's URL must have no invisible character, which a paste from a web page can add.

**Rejected.** Trimming each segment, or refusing such URLs: a volume that `import` has stored under one would be unreachable.

**Cost.** None. What an earlier release's `ATTACH`, Python or `copy` stored for `sales /` is at `sales`.

**Test.** `tests/e2e/test_urls.py`, and the round trip in `crates/pailfs-url`.

**A missing volume.** A reader printed a URL with an invisible character as if it were the right one. Its error now names that character, as a
writer's does. The test is `test_missing_volume_names_an_invisible_character`.
