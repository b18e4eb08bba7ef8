# A late request recreated a lost manifest

**Found by** an independent tester (a model), on MinIO. [The first fix](commits-vanish-after-a-lost-or-rolled-back-manifest.md) needed the
sender to be alive, and a second writer.

**Symptom.** Readers and `export` got an old version, with no error.

**Cause.** MinIO accepts `If-Match` for a missing key. Nothing but the lost manifest had the last version, and readers check for no
rollback.

**Fix.** A commit now writes `owner`, with its version, where it only read it. Each poll reads `owner` beside the manifest, and writers and
collectors check it too. A field of the manifest tells readers that there is a record, so other stores get no further poll.

**Rejected.** The writers' check for readers: 400 readers would each read 400 leases, and a lease lags by a minute. Reading `owner` only at
the open: a reader that is cut off can miss both the last commits and the loss. Reading it on every store: a missing key can give 403.

**Limit.** Format 1 has no such field, and neither has a manifest of `b5c6ab1`, and the record has no revision of the settings.
[A later fix](recreated-manifest-lacks-settings-or-the-owner-field.md) covers both.

**Cost.** On MinIO, a poll is two concurrent GETs, a commit's second request is a PUT, and a takeover from a busy writer can take three more
round trips. An open and a round of collection read `owner` on every store. Unmeasured.

**Test.** `test_recreated_manifest_is_refused_although_its_sender_has_ended`, the model `owner`, and a third of the simulation's seeds.
