# Fuzzing the decoders

## Problem

Every stored structure has a checksum, so a plain fuzzer tests only the checksum. The parsers
behind it see bad input when a writer has a bug, or when another release wrote the object.

## Method

`crates/pailfs-vfs/tests/decoders/checks.rs` frames each input with a valid checksum. For an
accepted value it asserts what users rely on: binary searches agree with linear ones, table lookups
agree with a scan, files do not share chunks, and one flipped bit or a truncation is rejected.
`cargo test` runs these checks on edited samples in under a second. `fuzz/run` drives the same
checks with libFuzzer and AddressSanitizer, with a limit of 32 MiB for each allocation.

## Findings

There was no panic and no oversized allocation in the product. Three kinds of inconsistent payload
were accepted, each found within 25,000 inputs. A check for panics alone would have missed them.

| Accepted | Consequence | Now |
|---|---|---|
| A table reference whose first key is above its last | Lookups skip a table, and chunks read as older data or zeros | The manifest is rejected |
| A table with unsorted keys | A lookup misses an entry that a scan returns | A scan rejects it, and one with an empty page |
| A file that is also listed as unlinked | Its chunks could be deleted | The manifest is rejected, as for duplicate file ids and counters that could wrap |

A point lookup decodes one page, so it still cannot notice that a table is unsorted. The table's
hash in the manifest rules out damage after it was written.

## Runs after the fixes

180 s each, on one core of a loaded machine, with no failure.

| Decoder | Inputs | Edges covered |
|---|---|---|
| Manifest | 3.0 million | 2,766 |
| Named snapshot | 2.9 million | 2,858 |
| Namespace | 2.4 million | 932 |
| Table and lookups | 4.0 million | 1,066 |
| Log index | 2.4 million | 999 |
| Chunk | 9.7 million | 628 |
| Lease | 8.0 million | 574 |
| Takeover notice | 8.3 million | 506 |
| Disk cache index | 39,000 | 2,214 |

The disk cache target first stopped on a leak report of 124 bytes, allocated when a pool thread was
spawned. Its input did not reproduce it in 300 runs. Pool threads exit in the background, so the
likely cause is a race with the leak check, which is off for that target.

The parsers of DuckDB's free list and catalog were added later, as `duckdb_metadata`. Its property tests
also read generated lists from slots in any order, and found no fault.

The socket's frames (`socket_frame`, 0.9 million runs) and the peers' request paths and records
(`peer_message`, 1.2 million runs) were added later too, and showed no fault. hyper parses the peers' HTTP.

Not fuzzed: the engine running on an accepted manifest.

## After the changes of both protocols

180 s each, on a loaded machine, with no failure: `socket_frame` 0.9 million inputs, `peer_message` 4.1 million, and `duckdb_metadata`, in its first run, 0.9 million.

## After format 3

New targets: `wal`, `checkpoint_summary` and `record`, which covers pins, followers' records, the lineage, and the owner and dormancy records. The manifest's samples now include a branch
and a replica, and `socket_frame` decodes the new reply to a takeover.

`wal` starts from WALs of stock DuckDB in two storage formats. An input separates its entries by a marker, so that a mutation of one entry's length leaves the others intact. The target asserts that
an inspection in pieces finds the same first hazard as one of the whole file, and that a replay in parts or in two steps gets the bytes of a single one.

There was no panic and no oversized allocation in the product. Two kinds of inconsistent payload were accepted, each found within 230,000 inputs:

| Accepted | Consequence | Now |
|---|---|---|
| A base whose last epoch is not below the branch's | The branch's new objects would be read from the base | The manifest is rejected |
| A source version near 2^64 | A promotion's new series would wrap | The namespace is rejected, and so is a manifest with such a copied version |

The runs after those fixes had no failure. Each used one core of a machine with a load average of 60 to 240. The rows of 180 s, and `wal`, ran before the fixes, which do not affect them.

| Target | Seconds | Inputs | Edges covered |
|---|---|---|---|
| `manifest` | 240 | 1.6 million | 5,502 |
| `journal` | 240 | 1.4 million | 4,952 |
| `namespace` | 240 | 1.6 million | 2,385 |
| `record` | 180 | 0.5 million | 1,435 |
| `wal` | 780 | 0.4 million | 2,850 |
| `checkpoint_summary` | 180 | 1.4 million | 195 |
| `socket_frame` | 180 | 1.2 million | 2,787 |
| `peer_message` | 180 | 5.5 million | 1,441 |

## Listed keys and the record of a copy

Their parsers are private, and each accepts only a key that it would format again. So what can fail is the use of a parsed number, and these targets run whole commands on a bucket in memory.
`listed_key` adds one object with an arbitrary key, and then lists the commits, opens a writer, collects, exports, restores after a lost manifest, and deletes. A command may refuse, but may neither change the files nor store an invalid manifest.
`copy_record` repeats a copy into a target whose record has an arbitrary payload and a valid checksum. `peer_message` now parses the key of a member's record too.

The test that puts boundary values into each key found [one fault](bugs/key-with-a-huge-counter-breaks-a-restore.md). The runs after its fix had no failure. Each took 240 s on one core of a machine with a load average above 100, with overflow checks and without AddressSanitizer.

| Target | Inputs | Edges covered |
|---|---|---|
| `listed_key` | 15,500 | 19,532 |
| `copy_record` | 26,800 | 16,747 |
| `peer_message` | 73 million | 1,129 |

The first two run only about 100 inputs a second, so longer runs may find more.
