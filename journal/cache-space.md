# The cache's use of disk space

## Problem

At `69b2e59` the cache left 116 KiB free on a 768 MiB disk, and a 4 MB database grew it to 5.5 GB in
8 minutes. Its limit applied to each process, and subdirectories were assigned by start order and never
removed. All nine cases of `tests/e2e/test_cache_space.py` fail on that commit.

## Options

Only the chosen options were built. The others were rejected by reasoning, without measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Finding dead chunks | Mark and sweep over the held snapshots and the staged chunks | Dropping the old hash at each overwrite loses content that another key or an older snapshot has. Reference counts need memory for each chunk, and a full scan at each start |
| Returning space | Punching holes in free slots | Truncation evicts by position, so it is used only for idle caches, whose index is not loaded |
| The directory's bound | Each cache writes its claim and then reads the others' | A paused process can hold a directory-wide lock. Checking only once a second overshoots by gigabytes |
| Whose limit applies | The largest | The smallest or the newest lets one mount truncate another volume's cache |
| A subdirectory's name | URL and role | The volume id is known only after the first manifest, when prefetch has begun. The endpoint can differ for one volume |

## Results

After 20 rewrites of an 8 MiB file, the writer's and the reader's caches each fall below 26 MiB, for
24 MiB of live content, which is then read without a miss.

`cargo bench -p pailfs-disk-cache -- checkpoint`, in alternating runs on a shared 32-core VM (load average
10 to 20). The new code was slower in the first three pairs, so five more were run in the opposite order.
The benchmark does not call `run_maintenance`, so it does not time hits during hole punching.

| | Before | After |
|---|---|---|
| Single read, median, µs | 16, 18, 17, 19, 21, 16, 25, 26 | 20, 19, 23, 16, 21, 22, 25, 26 |
| Single read, p99, µs | 62, 65, 60, 75, 71, 52, 80, 79 | 63, 66, 71, 57, 61, 71, 74, 66 |
| 256 concurrent reads, GB/s | 40, 42, 37, 41, 41, 42, 41, 43 | 39, 24, 36, 40, 39, 43, 40, 45 |
| Insert, 1 task, GB/s | 4.8, 5.8, 4.0 | 5.0, 5.1, 5.5 |
| Insert, 16 tasks, GB/s | 6.2, 6.1, 5.2 | 5.5, 5.3, 5.8 |

## Tests whose expectations were the fault

- `test_full_cache_disk` required that the cache fill its disk. A filler file now does that.
- `test_resource_limits.py` required a half-full cache after its large file was unlinked, and found
  10 MB of 64 MiB. The same bounds are now checked before the unlink, and the upper one also afterwards.
- `processes.rs` kept two caches of 16 MiB in a directory whose bound is now 16 MiB, and the second got
  2 of its 40 entries. It now opens with 32 MiB.

## Costs

- Probing a neighbor with an exclusive lock would make its restarting owner choose a new, empty
  subdirectory. Probes therefore take shared locks, and an owner waits up to 2 s for them.
- A new mount beside a full one grows by a 64th of the directory's bound each second, at most 64 MiB.
- A paused mount keeps its space.
- The sweep's thresholds are estimates. Its cost on a large index was not measured.

## Reporting a full disk

The status showed the result of the last write. Once the cache had shrunk, a write into a freed slot cleared the error although
other files still filled the disk, and the full-disk test failed in two suite runs. The error now stays while the disk has no room
for the cache's peak size. The test then passed 18 of 18 runs.
