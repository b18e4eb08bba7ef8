# The bucket's shared rate delayed commits, and the detection of an outage

**Found by** an independent tester (a model). These are regressions of [the shared rate](../bucket-limit.md), in no release.

| Symptom | Cause | Fix | Test in `crates/pailfs-store/src/bucket_limit/tests.rs` |
|---|---|---|---|
| A volume with four 503s at any earlier time waited 5 s for each commit while 20 others were throttled | Only successes lowered its score | The score stops delaying commits and queries 15 s after the volume's last 503, and periodic requests after 60 s | `earlier_throttling_of_a_quiet_volume_does_not_make_it_wait` |
| With 60 standbys and a limit of 30 writes a second, commits took 10 to over 50 s | Heartbeats never wait, and took the whole limit. The commits yielded to them, at the lowest rate | Awaited writes do not wait while a round has more exempt requests than successes | `commits_do_not_yield_to_requests_that_never_wait` |
| In a silent outage after a limit, a cached query waited for 27 s instead of 15 s | The limit outlived the replies, so a poll waited before its timeout began | The limit ends once requests have waited for a second without any reply | `a_silent_outage_ends_the_limit_within_two_seconds` |

**A second cause** of the late outage is older, and left waits of 24 s. A reader starts no further poll while three are running and the last reply was a 503, also if those three have fallen silent.
The poll that a later request needs then began only after their timeout. That limit now ends 2 s after the last reply, unless the polls wait for the shared rate.
`a_silent_outage_after_a_limit_delays_no_request_by_a_second_timeout` in `crates/pailfs-engine/tests/bucket_limit.rs` tests it.

**Failed attempt.** Exempting the awaited reads in the same way. In `no_writer_looks_dead_while_its_polls_are_deferred`, standbys then took 8 of 100 writers for dead.

**Rejected, by reasoning.** Pacing the heartbeats. A late one causes a takeover.

**Cost.** Under a limit that lasts over a minute, a quiet volume sends unpaced requests until it is throttled again. The simulated ratios over a limit are 1.06 to 1.27. The benchmark was not repeated.
A pause of the daemon for a second also ends the limit, which then has to be found again.

**Limit.** A daemon with more standbys than the store admits writes a second still sends many times that limit, and its commits compete with the heartbeats.
