# Fencing and the commit point

## Problem

Two processes must never both believe that they own the file, on a store whose requests can be
lost, duplicated or applied late, and whose writer can freeze for any time.

## Decisions

**One mutable manifest, replaced by `If-Match`.** Numbered manifests with create-if-absent stop
fencing as soon as collection deletes a number; SlateDB had that bug twice. A single key that is
never deleted has no such state. The cost is one commit for each round trip, which is 10 a second.

**The store's client makes one attempt.** With its own retries, `object_store` reports a PUT that
succeeded and lost its reply as a lost race. `Store::put_if` resends the same bytes, and answers
every 412 with a read. Its result is "applied" or "superseded", and never "lost": a write can be
applied and then replaced, and only the new manifest's history of writers can tell.

**Errors are classified by HTTP status and S3 code**, not by `object_store`'s variants, which map 409
and 412 to the same value for a create, and a missing bucket to "not found".

**Only a waiting caller times out.** The first draft gave every request the sync timeout. Then a
10-minute outage would kill an idle writer, because the flush that happened to be running has an
unknown outcome. Now uploads and manifest writes retry without limit, and the timeout belongs to
the sync that waits for them.

**The ownership check does not fail the writer itself.** An idle writer polls the manifest so that
`pailfs status` can say "fenced". If that poll ended the writer directly, it would cancel a commit
whose PUT had landed just before the takeover, and report a visible commit as failed. It queues an
empty edit instead, which runs after that commit and then loses its own race.

**The takeover notice asks for a pause of three of the newcomer's attempts.** A fixed pause is too
long for a fast store and too short for a slow newcomer. The incumbent caps it at 8 s, and deletes
the notice afterwards, so that a newcomer that has died costs one pause.

**The mountpoint is claimed before the epoch is raised.** In the other order, a typo in the
mountpoint would fence the production writer and then exit.

**An inline log object keeps its id.** The manifest carries the whole object under the id that it
is being uploaded to, so index entries are the same for inline and stored chunks, and dropping the
copy changes no entry. The alternative was an "inline" kind of location, and a relocation after
every commit. A successor cannot know whether the upload happened, so it keeps the copy until
compaction has moved the chunks into an object of its own.

## Bugs that the tests found

See [model-check.md](model-check.md), [simulation.md](simulation.md) and
[fault-suite.md](fault-suite.md).
