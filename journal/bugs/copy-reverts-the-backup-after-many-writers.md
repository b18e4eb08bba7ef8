# A repeated copy reverted the backup after 17 writers

**Found by** an independent tester (a model).

**Symptom.** A source without history was rolled back, and 17 writers opened it. The next `copy` exited with 0, and removed the commits that only the backup had.

**Cause.** `copy` read the 16 previous writers, and then trusted its receipt, which survives a rollback. Only the follower read the 256 writers of format 3, and it refused even an intact source beyond those.

**Fix.** Both use `Volume::find_ancestry`, which also reads [a log of all writers](../ancestry.md). An unknown ancestry is refused in format 3.

**Still open.** Formats 1 and 2 record 16 writers, so the receipt decides there.

**Cost.** See that entry. A source on which an earlier release has opened over 256 writers since the last copy needs one `--replace`, unless a restore point shows its ancestry.

**Test.** `only_a_rolled_back_source_is_refused_after_any_number_of_writers` and `source_is_refused_without_the_record_of_its_writers`.

For formats 1 and 2, an older byte copy that has had 16 writers can equal an intact source in every object that a copy reads, if that source has refused the receipt. Refusing both would stop the backups of each such source whose writers are short jobs.
`test_copy_refuses_a_rolled_back_source_of_format_2` is the expected failure.
