# A killed `repair` looked like a lost commit

**Found by** an independent tester (a model), on the commands, as a lead.

**Symptom.** If a `repair` of a lost manifest was killed before its commit, the next one refused, and printed a `restore` command. Nothing was lost.

**Cause.** The first had copied the version's inline chunks into a log object of a higher epoch.

**Fix.** The counters in the keys of such objects start at a 30-bit hash of the version that is rebuilt. `repair` ignores only those of the
version that it would rebuild itself.

**Rejected.** Ignoring the whole epoch: a `restore` of another version leaves the same kind of object, and `repair` would undo it after a second
loss of the manifest.

**Cost.** Those keys have 9 more digits, which earlier releases accept. The killed `repair` of an earlier release still needs the `restore`.

**Test.** `test_killed_repair_of_a_manifest_can_be_repeated`, and the two after it.
