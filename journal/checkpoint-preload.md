# Serving a checkpoint after its blocks have arrived

## The problem

With a UUID key, the request p99 rose from 130 ms in release `2460cd4` to 523 ms. A checkpoint rewrites most of such an index. The release's
replay waited for those blocks, which hid the wait from requests. With delta indexes the first lookups waited instead, for several round trips in series.
The resident set did not help: it listed an index only after a lookup had built it in the new replica.

## Decision

Before a new checkpoint's replica becomes current, the reader builds the indexes that lookups use, sends their blocks and their columns' to the resident set,
and waits until the daemon has no running download of hints or of that set. The old replica serves meanwhile.

- The wait ends when the served version's staleness is 2.5 s, or `max_staleness`. A fixed timeout would add to the time of a slow open, and the target is 3 s in all.
- It ends at once if a request waits for the new version, as with `min_version`.
- It covers the hints too, so scans of recent rows gain without any lookup.
- The daemon counts the preloads of all checkpoints. It omits a large first download of the resident set, which made each checkpoint wait for the whole limit ([preload-pacing.md](preload-pacing.md#what-a-checkpoint-waits-for)).

## Measurements

`uuid-ingest --scale 0.1 --time-scale 0.15`, alternately, at a load average of 40 to 61. Each cell has Python and SQL.

| | Before | After |
|---|---|---|
| Request p99, ms | 465, 487; 560, 515; 434, 714 | 43, 43; 42, 40 |
| Slowest request, ms | 710 to 1,126 | 43 to 53 |
| Staleness p99, ms | 460 to 636 | 169 to 511 |
| Downloaded, MB | 283 | 283 |

Staleness did not rise because this workload checkpoints just after a commit, so the checkpoint's version has no new rows. A checkpoint that a commit
triggers delays that commit by the download, up to the limit.

The index of 50 million rows is ten times as large, and its download exceeds the limit. Lookups then wait for the blocks that are still missing. That was not measured.

## The warm-up has a staleness limit too

In the cold start of a fleet of 400 readers, staleness reached 13.8 s. There was no trace. The likely cause is the warm-up's timeout of 6 s, which started after a slow open,
and could apply to two replicas in turn. The warm-up now ends when the served version's staleness is 4 s. After an open that takes that long, the first queries load
their own metadata. Three later cold starts had at most 3.7 s ([fleet-full-size.md](fleet-full-size.md#5-staleness-of-138-s-in-a-cold-start)).
