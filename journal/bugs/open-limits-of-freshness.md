# Open limits of freshness and outages

**Finder:** independent testers (models), except the first, which follows from [the definition of an outage](../outage-definition.md).

| Symptom | Cause | State |
|---|---|---|
| A follower that is throttled for over 12 s counts as stopped, so its replica gives old data | It can store no record, and its readers get the same replies as for a dead one | Readers cannot tell these apart. `test_throttled_follower_is_no_outage` is an expected failure |
| A dormant reader whose daemon has died blocks in a later outage | It has no thread that could start the next daemon | [Fixed for idle readers](idle-reader-starts-no-daemon.md). `test_dormant_reader_replaces_its_daemon_before_an_outage` is an expected failure |
| A restored virtual machine gives old data as fresh for its first requests | `CLOCK_BOOTTIME` omits the pause | Not attempted. A forward step of the wall clock against that clock could revoke earlier confirmations, in `FreshnessLog` and in `Reader::wait_for_head_or_outage` |
| A request with `max_staleness` waits 10 s for its error if the daemon is killed in an outage | The timeout of the restart ignores a known outage | Not attempted |
| A dormant reader fails in an outage if its WAL exceeds the daemon's caches | It has closed its replica | Not attempted |
| A superseded snapshot outlives its 35 minutes after a daemon's restart | The reopen starts that time again | Not attempted. The confirmation time cannot replace it, since on a replica it includes the lag, and would end a transaction early |
