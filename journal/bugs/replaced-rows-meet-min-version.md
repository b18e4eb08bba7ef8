# Replaced rows met the `min_version` of a follower's source

Found by an independent tester (a model). `copy --follow --replace` took over a volume with higher version numbers than its source. New readers accepted the source's version and returned the old rows until the first copy, and running readers for 14 s after it.
After an undone drill, a reader whose daemon had restarted did the same with the drill's rows.

**Cause.** Readers compared bare numbers. Two unrelated volumes both count from 0, and a new daemon's confirmation of a low version also counted for the reader's higher one.

**Fix.** The takeover marks unrelated files, which then meet no `min_version`. Each report and snapshot has a series id, and a reader accepts a new series only at a higher version, whichever daemon reports it. See [the identity of a series](../version-series-identity.md).

**Cost.** If the numbers overlap, the first copy starts 15 s later.

**Test.** `test_replaced_rows_meet_no_version_of_the_source` and `test_rows_of_a_drill_meet_no_version_of_the_source_after_a_daemon_restart`.

**Still open: the time until a reader's next poll.** A reader answers `min_version` without a request. Between two polls, it has received the same bytes whether or not a follower has taken over meanwhile. Without the takeover,
that number is the volume's own, and must be met. So it is met in both runs, unless each such request polls the store, which would add a round trip to every dashboard query and fail it in an outage.
Announcing the takeover earlier only moves the interval to the announcement. The follower already waits out that interval before its first copy, so no wrong answer follows its first healthy status, outside an outage.
`test_replaced_rows_meet_no_version_of_the_source_before_the_next_poll` is the expected failure.
