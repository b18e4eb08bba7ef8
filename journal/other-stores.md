# Ceph, SeaweedFS, Azure and local directories

## Problem

Only the emulator and MinIO had run. Ceph 16 refused every commit, a bucket outside the configured region failed, and a first try
needed a bucket.

## Ceph's ETags

Ceph RGW 16 answers 412 to a quoted `If-Match`, and applies an unquoted one atomically.

| Option | Verdict |
|---|---|
| Never quote | The standard requires the quotes, and no test can show that every store accepts their absence |
| Repeat each 412 without quotes | Unsafe: a store that ignores a malformed condition would then apply a lost race |
| The probe repeats its race without quotes if no write has won | Chosen. The new spelling is thus tested by a race before any manifest uses it |

A command that opens no writer runs the probe after four 412s that contradict a read. A reader never probes, and renews its
lease with a second, unconditional PUT.

## Conditional writes in a directory

`flock` is the obvious tool, but a writer that is stopped while it holds the lock would block every takeover, which is the
very fault that fencing is for. Each change instead stages its body in a directory of its own, removes the staged changes of
the same key, checks its condition, and renames. A paused change finds its body gone. `directory/staging.rs` has the argument.

An ETag made of the inode, size and modification time was rejected: a rename frees the inode for the next file, and the
clock advances only every few milliseconds, so two manifests could get one ETag. It is a hash of the content.

A rename is visible before the writer has synced its directory. The first version documented that a power loss in between could
undo a commit that a reader had seen, which breaks guarantees 1 and 2. A reader now syncs the directory itself before it returns
a whole object that is new to it. A poll that finds the known ETag syncs nothing.

## Regions

Following a redirect's `Location` sent the session token to any host. A refusal now supplies only a region's name, from
which the URL is built as at the start. With a configured endpoint only the signature changes.

## Failures on the way

- SeaweedFS 4.18 stalls concurrent uploads for about 15 s after its start, while its master waits to create volumes. A
  writer's probe gave up after 6 s. Limiting the master to one volume did not help. The probe now waits for 45 s once the store
  has answered any request, as [the first read does](blocked-manifest.md).
- Azure reports a missing key of a bulk delete inside a successful reply, where the mapping by HTTP status does not see it.

## Not tested

Amazon S3 and Azure themselves; the FIPS, dual-stack and China host names beyond their spelling; a refresh of an `aws login`
session; `AWS_CA_BUNDLE` for STS; Azure credentials other than an account key; a power loss under a directory.
