# A permanent refusal was retried as throttling or as an outage

**Trigger.** A gateway answers a large PUT with 413. Azure answers 409 for an immutable or archived blob, or refuses one blob inside a batch's reply.

**Symptom.** A commit waited for the whole `--sync-timeout`. A command reported throttling after 61 s, or an unreachable store after 30 s.

**Cause.** A running process retried every refusal, because credentials come back. Every 409 counted as throttling, and only S3's form of a batch's error was parsed.

**Fix.** A refusal that is due to the request or its object ends the call at once, and names the cause. An unknown 409 is still retried, since stores have their own
codes for overlapping writes. A blob's status in a batch is classified like any other.

**The outcome.** An earlier attempt of the refused PUT can have landed. Only a fence makes a commit report "not saved" once its sync has started, so this error reports an unknown outcome.

**Still retried.** The writer's background maintenance: its error would end a writer whose small commits still succeed. No probe detects a body limit at the open, which
would cost every open an upload of 8 MiB.

**Tests.** `tests/e2e/test_store_limits.py`, and the unit tests of `remote/classify.rs`. A 403 inside Azure's batch was also checked by hand, with a proxy in front of Azurite: `delete` failed at once.
