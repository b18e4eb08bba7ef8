# A failing branch stopped the collection of its parent

**Found by** an independent tester (a model).

**Symptom.** `gc` and `branch list` failed while the store answered 500 for one branch's manifest.

**Cause.** That error counted as an outage.

**Fix.** It does only if the parent's manifest fails too. Otherwise the branch's state is unknown, and its pin stays.

**Cost.** Such a branch delays the command by 20 s.

**Test.** `unreadable_branch_keeps_its_pin_and_stops_no_collection`.
