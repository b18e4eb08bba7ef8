# A request waited 19 to 23 s if the next daemon's open timed out meanwhile

**Found by** an independent tester (a model).

**Symptom.** A reader's daemon was killed while the store was silent. A request that was waiting when the next daemon's open reached `--sync-timeout` got the last snapshot after over 15 s.

**Cause.** The end of the open cancelled its probes, and the following open needed 12 s of failures of its own.

**Fix.** The reader continues an outage across opens, unless a reply or a gap of 3 s precedes the next failures. In its first 12 s, an open also reports that the store has been silent since its start.
A request that arrived in the earlier outage thus gets its answer 12 to 13 s after its arrival. The tester's script measured 12.7 s.

**Rejected.** Probes with a timeout of 6 s, of which two fit into the bound. A store that is back, and slower than that, would [give a stale answer](stale-answer-after-an-outage.md).

**Limit.** If the following open takes over 2 s to start, the outage starts again.

**Test.** `next_open_continues_an_outage_unless_a_reply_or_a_gap_precedes_its_failures` in `reader/restart_log.rs`. No test covers the whole sequence, whose only symptom is a duration.
