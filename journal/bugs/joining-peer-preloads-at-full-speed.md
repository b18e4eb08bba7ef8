# A peer that joined a warm group preloaded at full speed

**Found by** the author of [the pacing](../preload-pacing.md) (a model), as its limit.

**Symptom.** The requests of a daemon with an empty cache competed with its preload for the cores, although its peers could answer each miss.

**Cause.** A share counted as cold by the daemon's own cache alone.

**Fix.** A daemon with such a share asks its peers for 16 of its missing first copies, spread over the whole share. If 14 arrive, the group is warm, and the preload yields to requests.
In a cold start the other owner of a first copy fetches it last, so the samples are missing.

**Rejected, by reasoning.** The ratio of the preload's own hits. A daemon that starts a second after another would find each early chunk there, be paced, and never catch up.

**Cost.** Up to 4 MiB from the peers, and the slower preload itself. Three alternating runs with 200 MB, requests on all daemons, and load averages above 100:

| | Before | After |
|---|---|---|
| Cold start of three daemons, s | 2.1; 2.7; 2.4 | 2.5; 2.4; 2.2 |
| A fourth daemon joins, s | 2.0; 1.8; 1.4 | 8.1; 7.8; 5.9 |

The requests' latency was not measured again.

**Test.** `a_group_is_warm_only_if_it_has_first_copies_throughout_the_share` in `crates/pailfs-vfs/src/shared_cache/share.rs`. The samples have timeouts, so a test of real daemons would depend on the machine's load.
