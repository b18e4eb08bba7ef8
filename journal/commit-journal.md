# The commit journal

**Problem.** Restore points are a minute apart, so undoing a bad `DELETE` brought back 117 of 150 rows. A commit had no time, so `restore --at` refused
most times. `--min-age` already kept the objects of recent versions; only their manifests were lost.

## Where the old manifests live

Only the chosen option was built. The others were compared on paper.

| Option | Assessment |
|---|---|
| One object for each version | A third PUT for each commit. Either the commit waits for it, or a crash leaves a gap |
| Forward differences from the last segment | Each new layer is in the manifest twice, and a reader needs two objects |
| Zstandard with the next manifest as the dictionary | Knows no field, but needs that manifest's exact bytes. A change of the settings, or a reader that drops an unknown field, loses them |
| The last restore point plus later layers | Refers to objects that a compaction has retired, which a lease on the version does not protect |
| **Reverse differences in the manifest** | Chosen. A sync's entry says "drop the last layer". A segment is then just a stored manifest |

Fields that the difference does not know travel as one encoded manifest when they change, so branches and replicas needed no code there.
An inline object is copied into an entry only if it is retired before its upload is confirmed, as after a crash.

The first design stored a segment every 10 s. With the entries in the manifest, nothing needs a timer: a segment is due by size, and an idle writer sends no request.
Segments are not under `history/`, which every opening writer lists. The sweep for orphans lists them anyway.

## Expiry

The first design had the start only in the manifest. But `pailfs gc` must expire commits without a writer, also in a full store. So the start is in
`history-summary`, which collectors already replace conditionally, and the writer copies it into its next manifest.

Restore points date the versions, with the [ages that survive a clock step](history-thinning.md#time). That needs a window of at most the retention, and makes `retention 0s`
free everything as before. They are thinned to a quarter of their age, and one interval may not count, so a commit stays for up to 1.5 windows plus a few rounds.

A version selects the *last* manifest with its files. The newest commit thus never needs an old object, however long the volume is idle.

## Time

S3 shows whole seconds, which would misplace ten commits. A commit has the writer's wall clock from just before its PUT, clamped to the interval that the last reading of
the store's clock allows. A synchronized clock is left alone, and a wrong one is corrected to about a second plus that reading's duration. The first reading is one listing after the open, for which no commit waits.
`--at now` still names the newest restore point, because it is the command that recovers from a damaged newest version.

## Cost

`scripts/benchmark commit-journal --time-scale 0.5 --repeats 2 --latency-ms 50 50`, alternately, at a load average of 138 on 32 cores. Trust the counts, and not the times.

| For each commit | 1 row, no journal | 1 row | 50,000 rows, no journal | 50,000 rows |
|---|---|---|---|---|
| p50, ms | 67.0 to 67.7 | 63.9 to 66.9 | 90.6 to 91.8 | 89.1 to 104 |
| Requests | 2.29 | 2.29 | 2.83 | 2.89 |
| Uploaded, KB | 6.4 | **11.0** | 1,289 | 1,295 |

The manifest is about 5 KB larger on average, which readers download too. That misses 3% of the bytes for tiny commits. A lower threshold would trade it for PUTs, which cost money where
these bytes do not; it was not tried. Listing 250 commits took 0.25 s, and opening one with a query 0.6 s.

## Space

The window holds every upload. Ordered keys upload about what they ingest; [random keys](random-keys.md) upload 11.5 times that, so 2 MB/s keep 83 GB for each hour.
That figure is computed. A limit in bytes was rejected, as for restore points: a large `DELETE` would evict the commit that undoes it.
`journal_space.rs` in the simulation overwrites a whole database every 10 s for four hours, and checks both ends of the bound.

## Erasing rows

The manual's recipe rewrites the database into a new volume and deletes the old one. A checkpoint leaves a deleted row in the file's blocks, which `test_erasure.py` asserts,
so expiring the history is not enough. `copy --replace` was rejected on paper: it keeps unchanged blocks in their log objects, which can also hold the erased ones.

## Wrong guesses

- At first each flush of an idle writer entered the journal, and protected the tables that it retired for two more rounds. The simulation's bound on convergence failed.
  A manifest whose journal has no earlier commit now starts it at itself.
- A reader took a segment that had expired since its listing for a lost one. It now selects again.
- One damaged segment failed the whole list of commits.

## Not done

- With a lost manifest, segments are not read, and `restore` has only restore points. A window of `0s` is recorded in the manifest alone, so nothing else shows that a segment's objects remain.
- The fleet runner's limits on the bucket's size do not allow for history, with or without the journal. Run it with `PAILFS_INITIAL_RETENTION=0s` to check them.
