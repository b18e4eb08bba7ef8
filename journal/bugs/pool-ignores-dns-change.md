# Connections stayed at an address that the store's name had left

**Trigger.** The store's name moves to another address. The old gateway answers 502 and keeps its connections open.

**Symptom.** A reader took the 502s for an outage and served old rows for minutes, and a commit waited, although a new process reached the store.

**Cause.** A pool was replaced only if it was silent or idle. An error status counted as an answer, and a connection had no maximum age, so no lookup ran again.

**Fix.**

- A connection is closed after a 5xx reply, except the store's own 503, and its address is tried last for 60 s. A pool that has had only such replies for 1 s is replaced.
- A connection takes no request after its first reply beyond an age of 30 to 60 s. That covers an old address that answers 403 or 404, or still works.
- Connecting has a timeout of 10 s, TLS and a proxy's tunnel included. The next address is tried in parallel after 250 ms.

**Options.** Replacing the whole pool at a fixed age is simpler, but every request of a busy reader would then wait for a handshake at the same moment. Closing after
a `SlowDown` too would add a handshake to each retry under throttling.

**Cost.** One handshake for each connection in 45 s, by arithmetic: 1 in 450 requests of a connection that is always busy at 100 ms.

**Tests.** `test_reader_leaves_a_retired_gateway` in `tests/e2e/test_store_connections.py`, and the unit tests of `remote/transport.rs` and `remote/resolver.rs`.
