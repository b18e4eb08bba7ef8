# Open limits of freshness and outages

**Finder:** independent testers (models), except the first, which follows from [the definition of an outage](../outage-definition.md).

| Symptom | Cause | State |
|---|---|---|
| A follower that is throttled for over 12 s counts as stopped, so its replica gives old data | It can store no record, and its readers get the same replies as for a dead one | Readers cannot tell these apart. `test_throttled_follower_is_no_outage` is an expected failure |
| A dormant reader whose daemon has died blocks in a later outage | It has no thread that could start the next daemon | [Fixed](idle-reader-starts-no-daemon.md) |
| A restored virtual machine gives old data as fresh for its first requests | `CLOCK_BOOTTIME` omits the pause | [Fixed](restored-machine-answers-with-old-data.md), unless the wall clock omits the pause too |
| A request with `max_staleness` waits 10 s for its error if the daemon is killed in an outage | The timeout of the restart ignores a known outage | [Fixed](max-staleness-error-is-late-after-a-daemon-exit.md) |
| A dormant reader fails in an outage if its WAL exceeds the daemon's caches | It has closed its replica | Keeping a replica whose WAL exceeds half of the cache did not help, and was undone. By the code, an idle reader also rereads the headers and the WAL's last chunk. Only a reader that stays active needs neither, and it would poll forever. `test_dormant_reader_answers_in_an_outage_if_its_wal_exceeds_the_caches` is an expected failure |
| A superseded snapshot outlives its 35 minutes after a daemon's restart | The reopen starts that time again | [Fixed](restart-extends-a-superseded-snapshot.md) |
