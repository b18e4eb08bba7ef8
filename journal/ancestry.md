# Proving ancestry after any number of writers

**Problem.** A repeated copy must refuse a source that was rolled back, and accept an intact one. A manifest records 256 writers, which a job that
runs each minute uses in four hours. Beyond those, `copy` accepted both sources, and a follower refused both.

| Option | Why not |
|---|---|
| More writers in the manifest | Each commit carries them, and any number only moves the limit |
| Writers refuse a volume whose receipts name a lost commit | It blocks a byte copy that is put back on purpose, and a copy with read-only credentials stores no receipt |
| Writers confirm each receipt before its writer leaves the manifest | It also needs a receipt |
| A log of the writers inside `lineage` | A follower rewrites that object every 10 s, and an earlier release drops the field |

**Choice.** Each 64th writer of format 3 merges its manifest's writers into the object `writers`, beside its check for a rollback. So a writer is part of four
updates, and three can fail. A writer's id is random, and identifies everything before its takeover. The log therefore proves something about a manifest
only if both have the same id for the manifest's oldest writer. An outdated, foreign or missing log gives "unknown", never "yes".

`Volume::find_ancestry` is the only function that combines the manifest, this log, the restore points and `lineage`. The check for a rollback uses the same 256 writers.

**Cost.** One GET and one PUT in each 64th open, which delays it by up to two round trips, or by 10 s if the store does not answer. The log grows by about 5 bytes a
writer, which is 2.6 MB a year at one writer a minute (computed), and is read only after 256 writers. The `delete` of an earlier release keeps the object, and that
release then refuses to create a volume there until it is removed.

**Not modelled.** The log decides no commit and no deletion, so `tools/model` is unchanged. `proves_ancestry_only_within_its_own_history` checks a rollback and a late writer.
