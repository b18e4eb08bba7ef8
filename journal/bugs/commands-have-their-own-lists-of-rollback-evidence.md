# Each command had its own list of the records that show a rollback

**Found by** an independent tester (a model).

**Symptom.** A writer continued from an older manifest although the commit journal had 150 later commits. `export` missed a rollback that a branch's pin showed to writers.

**Cause.** Five callers each listed the records. None had the segments, and the backup commands lacked the pins.

**Fix.** `Evidence` is the one list. Writers, commands, the collector and the replacement of a lost manifest fill it, and one function compares it with a manifest. A command with `--at` also checks it if the time selects the newest commit.

**Rejected.** Listing all of `commits/`: at 50 commits a second that is about 11 pages, twice in each takeover (computed). A check lists the key prefixes of the 5,000 to 15,000 versions around the manifest's. Counting a copy's receipt as evidence: it would block the writers of every byte copy that is put back on purpose.

**Failed attempt.** At first `repair` took any later segment for a lost commit, and refused a volume whose last writer had committed nothing. It now reads that segment.

**Cost.** One listing, or two, in parallel with the others of each check. `gc` makes them in a round trip of their own. A command that finds a rollback now waits up to 65 s for a throttled record first.

**Test.** `each_record_alone_shows_a_rollback_to_each_command` and `faulty_record_gives_the_right_data_or_is_named`.
