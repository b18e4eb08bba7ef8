# Three faults of the answers in a long outage

**Found by** an independent tester (a model), with the real programs.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A reader that had found its volume deleted answered again, for as long as a later outage lasted | The outage's exemption ignored the error of the last manifest | Such a reader counts the store as reachable, so its requests keep that error | `test_outage_does_not_revive_a_deleted_volume` |
| An idle mount served its last used version, and its status had the number and the staleness of a later one. One read of the status then moved `latest` to that version, which was not cached | The status described the newest adopted version | The status and `freshness.json` end at the version that a request gets | `check_reader_in_outage` in the simulation |
| An idle reader failed although all chunks of its version were cached | It rebased that version on a flush, and did not load the new index tables | It loads them if a client has had the version | `test_idle_mount_loads_the_flushed_index_of_its_used_version` |

## Remaining limits

- A mount never goes below a version that its control files have reported. If they were read while it was idle, before the outage or in its first 10 s, `latest` can be uncached.
- A reader whose keys were refused answers from its cache again during a later outage.
- An outage that begins between a rebase and the download of its tables still fails the reads.
