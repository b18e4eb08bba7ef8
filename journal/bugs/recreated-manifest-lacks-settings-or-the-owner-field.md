# A recreated manifest had older settings, or hid the owner record

**Found by** the developer (a model) of [the owner record](late-request-recreates-a-lost-manifest.md), as its limits.

| Symptom, after a late PUT on MinIO | Cause | Fix |
|---|---|---|
| `gc` deleted the history under an earlier retention | The owner record has no revision of the settings | Each round of collection, and each change of the settings, applies the newest copy under `settings/`, and publishes it |
| Readers missed commits if the manifest had format 1, or was an earlier release's | Such a manifest cannot say that there is an owner record | A manifest now also says that there is none. Polls read `owner` unless it does, or the store refuses that read |

**Rejected.** Reporting older settings as a rollback. The manifest has every commit, and `repair` could only offer an older restore point.

**Still open.** If no writer of this release has committed since, nothing but the lost manifest had the last version: an earlier release
stores no owner record, and its lease lags by a minute. No reader can tell that bucket from one without the later commits.

On other stores, a writer did not look for newer settings until [a later fix](writer-applies-rolled-back-settings.md).

**Cost.** One listing for each change of the settings, for each `gc`, and for each round of a writer where polls
read `owner`. On every store, a poll is two GETs while the volume
has format 1, or its manifest is an earlier release's.

**Test.** `test_recreated_manifest_gets_its_newest_settings_back`, `test_recreated_manifest_of_an_earlier_release_is_refused`, and
`tests/known_issues/test_commands.py`.

## Why the open case has no fix

This is an argument; [the trials](../earlier-releases.md) came later. Take two runs of an earlier release's writer, with no process of this release beside it:

1. It publishes version N, uploads a log object, publishes N + 1, and is killed. The manifest is lost, and a late request stores N again.
2. It uploads the same log object while the PUT of N is slow. That PUT lands, and the writer is killed before its next sync.

Both leave the same objects, with their times in the same order. After the second, N is the last commit, so readers must serve it and writers
must continue from it. They therefore do so after the first. Refusing a manifest that is newer than an unknown log object would refuse
the volume after an ordinary crash, and still miss a commit that only renames or truncates.
