# Leases and collection

## Problem

400 readers hold snapshots for up to 30 minutes while compaction retires objects every minute.
Readers must not write the manifest: with SlateDB, that took 400 of them 153 s to open. No machine's
wall clock can be trusted.

## Decisions

**A lease is one number, for one mount.** It costs one PUT a minute for each machine, however often
its readers advance.

**The lease carries its own duration.** Otherwise a collector with shorter settings would delete a
reader's data, which would be a setting whose wrong value loses data. An undecodable lease blocks
collection for the longest allowed duration, 24 hours plus slack, and not forever.

**A poll counts only if the same lease was valid before it was sent and after it arrived.** This is
the "read the manifest again" rule in a form that also covers a lease that lapses in mid-poll.

**Reads under an expired lease are not refused.** Every chunk is verified against its hash, so such a
read returns the right bytes or an error. Refusing it would only turn successes into errors.
[lease-terms.md](lease-terms.md) reverses this.

**The store's time comes from a probe object with a random name.** `object_store` does not expose the
`Date` header. A fixed `clock` key would be simpler, but `pailfs gc --dry-run` would then leave a
change in the bucket. Taking the newest timestamp in the lease listing was rejected: the time must
be read *before* the leases, or a lease that is renewed during a slow listing looks expired.

**The writer's collector ignores its own lease object** and uses its oldest snapshot in memory. The
object lags by up to a minute, which would delay every deletion by a round. The lease still exists
for `pailfs gc`. Putting the writer's lease into the manifest was rejected, because an idle writer
publishes no manifest that could raise it.

**The orphan sweep is incremental.** A full listing is over 100 requests at 2 TB. A round lists two
pages, continues while it finds orphans, and keeps its cursor. A small volume is swept in every
round. At 2 TB a pass takes one to two hours, when a frozen writer's 2 GB are 0.1% of the volume.

**Closing a writer runs a round.** A job that opens, commits and closes within seconds would
otherwise never flush or collect, and its manifest would grow with every run. This adds about 1 s
to a close at 100 ms for each request.

**A shared inode pins every snapshot that it was just looked up in.** Snapshots share the inode of an
unchanged file, so an `open` does not say which directory it came through. Pinning every snapshot
that has the inode would keep a whole checkpoint cycle alive. Pinning by process id is unsound.
Names in a snapshot are never cached, so each `open` follows a lookup, and the handle pins the
snapshots of the last 2 s of lookups: a small superset. This went away with the page cache; see
[prefetch.md](prefetch.md). Each snapshot now has its own inodes.

**During an outage, a stale request still waits about 0.6 s.** Answering at once from the old snapshot
is allowed while the bucket is unreachable. But the mount only knows that it *was* unreachable, and
a request just after a 20-minute partition would get 20-minute-old data from a reachable bucket. So
a request that is over the bound waits for one fresh poll. The cost is that delay on each request of
a long outage.

## A wrong first design: named snapshots

The first version stored a copy of the manifest with create-if-absent, checked its lease, and
deleted the copy if the lease had lapsed. The model check found two counterexamples:

1. The creator stalls past its lease, its PUT lands, and it dies before the cleanup. The snapshot is
   listed, and its objects are gone.
2. The cleanup DELETE times out and is resent. The user creates the same name again, successfully.
   The first DELETE then lands, and **removes an acknowledged snapshot**.

Snapshot names are the only keys that are both reused and deleted. Now every write to one is
conditional and has a nonce: pending, then confirmed, and a tombstone instead of a DELETE. A
tombstone is 37 bytes, and the listing skips it by its size.
