# An overtaken PUT recreated a deleted probe object

**Symptom.** `test_delete_makes_room_for_its_tombstone` once found two objects under `probes/` after `pailfs delete`. No later command removes them
from a deleted volume. In a live volume, the orphan sweep does.

**Cause.** A slow PUT gets a duplicate, and the first reply wins. The probe then deleted its objects at once, and the abandoned request landed afterwards.
The test's proxy accepts new connections slowly, so duplicates on open connections overtook the first requests by about 0.4 s.
The first guesses, a stale listing of MinIO and its connection resets, were wrong: the proxy's log showed each key's PUT after its delete.

| Option | Result |
|---|---|
| No duplicates in a probe | Not built. A probe sends about 50 PUTs, so a store's latency tail would reach most opens |
| `delete` removes the probes that it lists last | Not built. They can belong to the creator of the next volume, whose race would then have two winners |
| The abandoned requests stay open, and the background delete waits up to 2 s for them | Chosen. Leases already did this, with `SentWrites` |

Behind that proxy on a loaded machine, probe objects remained after 88 of 90 imports before the change, and after none of 90 with it.
A request that is more than 2 s late can still leave an object.

**The test failed again,** with three objects, in the MinIO pass of the gate. Its proxy listed the bucket for each PUT, also without a quota, so the 50 PUTs of an import's probe were over 2 s late.
On one saturated core, its log showed three or four PUTs after their delete in every run. `delete` removes such an object if it lands before that command's first listing.
The imports now bypass the proxy, which lists the bucket only under a quota. The assertion is unchanged, and the test also stores a leftover probe object.
