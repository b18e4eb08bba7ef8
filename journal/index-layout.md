# The layout of the index

## Problem

2 TB is 8.4 million chunks in more than 100,000 objects. A commit and a poll must cost the same at
that size as at 1 GB, and collection must know each object's live bytes without scanning the index.

## Decisions

These were made by counting round trips and bytes, before any code ran. The measurements that
followed are at the end.

**Recent entries are in the manifest, not in the log objects' own indexes.** If the manifest only
named recent log objects, a reader would need a second round trip after each poll to learn what is
in them. An entry is about 45 bytes and a commit has about a dozen, so the manifest carries them. A
sync of more than 256 chunks writes a table instead, in parallel with its last uploads. Log objects
still end with an index, but only compaction reads it.

**A sync appends a layer, and never merges.** The commit path then needs no read of the index. A
flush replaces a prefix of the layers while syncs append behind it, so the two never conflict, and
"a relocation applies only if the key still has the copied location" needs no check at commit time:
the relocated entries are simply below every newer layer.

**Liveness is counted at the flush.** Counting at the sync would need the old location of each
overwritten key, which can be a store read on the commit path. Scanning the index in each round
would cost 390 MB a minute at 2 TB. The flush looks up only the keys that changed.

**A record can say "the version of my layer".** A table is uploaded before it is known which version
will publish it, since syncs overtake it. Using the flush's base version as the retirement version
would be wrong: the versions between the base and the flush still refer to an object that
compaction has just emptied. The model check confirms that this variant deletes live data. The
alternative, a second manifest to stamp the records, costs a PUT for each flush.

**Truncation and unlink are key ranges.** Point tombstones would make the unlink of a 2 TB file write
8.4 million entries in its sync. A range is dropped at a merge as soon as no older layer can have a
key in it. File ids only grow, so the range of a deleted WAL disappears at the first flush.

**A table is read whole.** A directory and a page would be two round trips; 1.4 MB is one round trip
and 16 ms.

**Postcard, not Protocol Buffers.** The two indexes share one generic layer type, which `prost`
cannot derive, and every field would be optional. A new field needs a new format version instead.

**One open log object for each file.** With one shared object, a WAL commit during a bulk load would
wait for up to 8 MiB of unrelated blocks, and the object would stay half dead once the WAL is
unlinked.

## Measurements

`scripts/benchmark engine-shape` builds 8.4 million chunks of 64 bytes in 131,535 objects. Every target
held on the first run; `docs/performance.md` at `2460cd4` has the figures. A sync, a poll and a round
cost the same as at 1 GB, and the manifest is 25 KiB.

The benchmark itself was wrong at first. Its chunks repeated their index, so they compressed to a
third, and the volume had only 47,188 objects.

What remains is memory. An entry is 46 bytes, so the whole index is about 390 MB, and the table cache
holds 256 MiB of it. Uniformly random cold reads therefore average 134 ms instead of one round trip.
Two fixes were considered and not built, because real reads are far from uniform: storing the object
id once for each page (about 28 bytes an entry), and keeping tables in the disk cache.
