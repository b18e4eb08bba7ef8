# The manifest grew for as long as a flush ran

**Found by** the simulation, after a change of timing.

**Symptom.** `manifest_size_is_bounded_over_many_commits` exceeded its 24 KiB by 18 bytes.

**Cause.** Each commit adds 67 bytes there until a flush has merged its layers, and none waited before 1,024 layers. The limit is reached at
365, so the excess was only that of the first manifest above it. With tables of 4 entries, a full merge of the liveness index lasts
for hundreds of commits, and seed 3 had 164 layers left when another slow flush began. Seed 0 reached 305 layers. The limit had held by luck.

**Fix.** At 256, 512 and 768 layers, a commit waits up to 10 s for a flush. The test's largest manifest now has 17,291 such bytes.

**Rejected.** Lowering the limit of 1,024, which would end a writer with a damaged table four times sooner. A wait at every commit beyond 256
layers, which would stall that writer.

**Cost.** While flushes are blocked, the commits at those three counts take 10 s longer.

**Test.** That one, unchanged, and `commits_wait_for_a_slow_flush_and_continue_beside_a_blocked_one`.
