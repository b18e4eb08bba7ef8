# Pacing the writes of one key

## Problem

Cloudflare R2 and Google Cloud Storage document one write a second to a key. The manifest is one key, so each commit was retried until
the store admitted it: 6 refusals a commit, and over 400 in a writer's probe. A refused upload of a restore point also counted towards
the limit of all uploads. Nothing here ran on either service.

## Design

`crates/pailfs-store/src/key_pacer.rs` delays each PUT and delete until its key is ready, in the retry loop. So heartbeats, leases, restore
points and probes needed no change of their own.

| Question | Chosen | Rejected, by reading unless a figure is given |
|---|---|---|
| Which stores | `gs://`, R2's host names, and any store whose 429 names the object | Any 429 on a key that was just written. A gateway's general limit would hold an S3 writer at one commit a second |
| A refused conditional write | Read the object, as after a 412 | Repeating it each second. A busy writer takes every admitted write, so the other process would never get the 412 on which it sends its takeover notice |
| A busy writer | One that has committed within two intervals honors a notice | The old rule of 500 ms, by which a paced writer is idle |
| The probe | Two racers in sequence for each condition, beside the [spaced races](bugs/probe-accepts-races-under-a-key-limit.md) | Only the spaced races. They prove nothing if a request fails |
| A standby's request for heartbeats | One a second. A refusal is neither repeated nor a fault | Counting it as a fault. Two standbys would raise the timeout from 6 to 30 s |
| Duplicates of a slow write | One interval later than before | Earlier ones, which the store refuses |

**When the second starts.** The store counts a write at an unknown time between its request and its reply. The emulator counts it on arrival, which
hides that. So three rules ran on a model: 200,000 writes with lognormal latency, each counted at 20 to 80% of its duration.

| Writes a second; refused | Median 64 ms, p99 150 | 200, 600 | 600, 1,000 |
|---|---|---|---|
| 1.05 s after the request | 0.93; 2.8% | 0.72; 24% | 0.65; 32% |
| 1.01 s after the reply | 0.93; 0 | 0.81; 0 | 0.62; 0 |
| **1.01 s after the middle, at most 250 ms before the reply** | 0.95; 0.7% | 0.86; 3.0% | 0.72; 0.2% |

**The group of commits stays open.** I expected pacing in the store's layer to be enough. But the extension closed its group at once, and the
sync then waited in the daemon. Commits that arrived meanwhile waited for two syncs, and queries on the writer for one. Now the extension
asks the daemon for the delay, and closes the group 30 ms before its end. It asks only after a sync of 300 ms, or while the last delay was not zero.

## Results

Single-row inserts through `ATTACH`, on the emulator at 50-150 ms with `--key-write-rate 1 --key-write-status 429`, so the limit was learned.
Each cell is the range of three runs of 20 s. The builds ran side by side, without LTO, at a load average near 100 on 32 cores.

| Connections | Build | Commits a second | p50, s | p99, s | Refusals |
|---|---|---|---|---|---|
| 1 | Before | 0.82-0.85 | 1.17-1.22 | 1.39-1.59 | 104-110 |
| | Paced | 0.94 | 1.05-1.07 | 1.13-1.14 | 0 |
| | Paced, open group | 0.94 | 1.06 | 1.13-1.15 | 0 |
| 8 | Before | 6.5-6.6 | 1.12-1.19 | 2.26-2.48 | 110-112 |
| | Paced | 6.8-7.2 | 1.06-1.07 | 2.06-3.09 | 0 |
| | Paced, open group | 7.5 | 1.06 | 1.13-1.16 | 0 |
| 64 | Before | 52-53 | 1.15-1.16 | 2.25-2.53 | 106-108 |
| | Paced | 54-57 | 1.07-1.08 | 2.02-2.11 | 0 |
| | Paced, open group | 60 | 1.06 | 1.16-1.17 | 0 |
| 8, with random pauses of about 2 s | Before | 2.1-2.2 | 1.72-1.92 | 2.41-3.49 | 128-131 |
| | Paced | 2.2-2.3 | 1.55-1.68 | 2.15-2.42 | 0 |
| | Paced, open group | 2.9-3.3 | 0.63-0.75 | 1.21-1.25 | 0 |

In the last case, a query on the writer took a mean of 781-942 ms before, 704-809 ms with pacing, and 11-14 ms with the open group.

| Three runs each | Before: seconds; refusals | Learned | Declared, as `gs://` |
|---|---|---|---|
| Creating a volume and attaching | 4.1-4.6; 409-422 | 3.9-4.1; 21-29 | |
| Closing the writer | 5.9-7.2; 28-34 | 5.5-5.8; 0 | |
| `gc` beside a writer that commits each second | 1.7; 0 | 1.7-1.8; 0 | 1.7-1.8; 0 |
| `retention`, which replaces the manifest, beside it | 4.5-7.7; 405-421 | 4.0; 22 | 3.9-4.0; 0-1 |
| A takeover from it | 4.8-14.1; 456-475 | 5.0; 23 | 3.9-5.0; 1-2 |

Each new writer had exactly the commits that the old one had acknowledged. A process that learns the limit pays for it once, with the simultaneous racers of its probe.

## Not done

- A close still takes over 5 s, because its last round of maintenance writes several keys repeatedly, in sequence.
- A store that allows bursts above its documented limit is paced too, and there is no switch.
- The simulation and the model have no such store. `crates/pailfs-engine/tests/key_write_limit.rs` runs the races in simulated time.
