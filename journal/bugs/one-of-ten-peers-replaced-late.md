# One failed peer of ten was replaced late

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** Its share moved after 2 minutes instead of 15 s.

**Cause.** A daemon did not count itself as a member.

**Fix.** It does.

**Cost.** None.

**Test.** `few_failing_members_lose_their_shares_sooner_than_many` in `crates/pailfs-peer/src/member.rs`, now with exactly a tenth.
