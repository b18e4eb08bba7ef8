# A revoked reader answered after its refused daemon was killed

**Found by** an independent tester (a model).

**Symptom.** A reader's daemon was killed, and the store answered the next one with 403. Then an outage began, and that daemon was killed too. The reader answered from its open version.
By the code, it also did if the refusal fell into the last 30 s of an open that had seen an outage. A test showed a third form: the last daemon was denied while the reader was paused.

**Cause.** The reader inferred a refusal: from an open that failed without a recent outage, and from the last report that it had requested. A daemon that died first took the evidence with it.

**Fix.** Each daemon sends a denial as soon as it gets one, unrequested. The socket keeps that message after the daemon's death, and the reader reads it before the end of the stream. A daemon with the volume open uses
the session's control connection. One that is opening it, and a `pailfs serve` that is proving its access, use their progress messages. An open that fails permanently counts as a refusal too.
A refused reader's request now fails once the outage is known, where it waited.

**Rejected.**

- Undoing [the answers without a daemon](active-reader-blocks-after-its-daemon-dies-in-an-outage.md). It brings back a wait for the whole outage after one kill.
- Trusting only an unbroken sequence of reports. A reader gets none while its background thread waits for a block, and a bound on the gap that suits a loaded machine hides a refusal of that length.

**Cost.** The socket protocol changes. While a daemon opens the volume, the 403 that a store gives for a missing key counts as a denial, until that open succeeds.

**Limit.** A daemon that is killed between the store's reply and its own message has reported nothing, as if the reply had been lost.

**Tests.** The three tests of refusals in `tests/extension/test_restarts_in_outages.py`.
