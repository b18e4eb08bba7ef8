# A stale answer after an outage had ended

**Found by** the author of the previous fix of outages (a model), from its constants.

**Symptom.** For about 4 s after the store was back, a request could get data over 15 s old, and no error. After a silent outage, the
polls in flight kept timing out, so a slow store prolonged that.

**Cause.** Polls that had failed before a request arrived exempted it from the bound: for 3 s in the daemon, and for 1 s more in the extension.

**Fix.** A request gets a snapshot beyond its bound only once a poll that was sent after its arrival has failed, besides the earlier
conditions. A mount waits for that in the daemon. The extension gets that poll's age in each report, so the socket protocol has version 7.

**Rejected.** A shorter timeout for that poll. A store that is back, and slower than that timeout, would still give a stale answer.

**Cost.** In an outage of over 14 s, each new request waits for one poll: we measured 0.2 s if the store resets connections, and 14.2 to 14.8 s if it is silent.
It used to wait for none on the extension, and 0.6 s on a mount. Open transactions and cursors do not wait, and `max_staleness` and
`min_version` wait up to 5 s for that poll before they fail. With 0.6 s, they failed after an outage on a loaded machine.

**Test.** `tests/e2e/test_outage_end.py`.
The simulation now demands a failed request after the arrival too. Its short leases end during the wait for a silent store, so half of
its final outages reset connections.
