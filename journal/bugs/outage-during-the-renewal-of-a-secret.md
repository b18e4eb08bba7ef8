# An outage during the renewal of a secret fails every query

**Found by** an independent tester (a model). **Open.** It is a cost of counting an expired secret as a denial of access.

**Symptom.** The keys of a `credential_chain` secret expired, their provider answered after 3 s, and an outage started before the store's first reply to the new keys. Each query then failed until the outage ended. Before that fix, the reader answered.

**Cause.** A poll that waits 1 s for the provider fails with `PendingKeys`, which is a denial. A denial outlasts an outage, and only a reply of the store clears it.

**Decision.** No fix was attempted, and the first fix stays, because without it a reader gave old data beside a provider that hangs. Guarantee 3 allows this error: the store has denied access, and nothing shows that it accepts the new keys.
The window is the provider's duration, once for each daemon.

**Test.** None for this form. `test_outage_does_not_undo_the_expiry_of_a_secret` asserts the same error with a provider that fails.
