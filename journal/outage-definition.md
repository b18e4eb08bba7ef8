# One definition of an outage

## Problem

Only an outage suspends the freshness bound, and four places decided what one is. The engine took two failed polls and the time since the last reply. The extension took the
age of the latest version. A mount took one failed poll. A replica's reader took 5 s without a record, or any interruption in it. The first two counted time in which no
request was sent, so independent testers (models) got data of any age after 0.4 s of failures: from a dormant reader, an idle one, and one of a lagging replica.

## Decision

`crates/pailfs-store/src/outage.rs` measures the interval that failed requests cover since the last reply. `Reader::has_outage` compares it with 12 s, and the extension,
the links and the follower take that result. The shorter state, "unreachable", remains for the status, for keeping snapshots, and for the prompt errors of `max_staleness` and `min_version`.
It never gives old data.

| Question | Options | Choice |
|---|---|---|
| An interval without requests | Omit it from the sum; start again | Start again after 3 s. That is 15 s less 12 s, so a commit that was made in a shorter interval is never late without 12 s of failures. With a sum, two short failures an hour apart are an outage |
| A silent request | Count its end; count its duration | From its last byte, the last pause or the last reply, whichever is latest. Otherwise a silent outage takes 24 s |
| A follower that is catching up | Exempt, as before; exempt only after a real outage; never exempt | Never. A restarted follower cannot know how long it was down, and any other reader that is behind makes its requests wait. Only the files from before its first copy stay readable, with an unknown staleness |
| A follower's clean stop | A new field in the record; always exempt; exempt if its lag is at most 3 s | The last. The replica then meets the bound for 12 s anyway, a new reader need not wait, and the format is unchanged |
| A refusal before the failures | Ignore it until the lease ends; no outage until a read is answered | The second, for polls only. The refusal of another read can mean a missing key |

These options were compared by reading the code, and the chosen ones ran in the simulation. Its checker now has its own record of unanswered requests, and accepts an old version only after 12 s of them.

## Costs and limits

- The first request of a dormant reader in an outage waits 12 s, where it waited 0.6 s if connections were refused. A mount's `refresh` link waits as long, and its `latest` link for up to 3 s, once in each outage.
- A replica's queries wait while its follower catches up. A killed follower is noticed after 12 s instead of 5 s.
- A follower of the previous release still reports its catch-up as an interruption.

## A follower that can store no record

An independent tester (a model) throttled a follower's PUTs, and its readers took the unchanged record for a stopped follower. The released manual promises answers while a follower is stopped or cut off,
and a killed one leaves nothing but that unchanged record. So silence has to remain an outage, and throttling needs evidence of its own.

| Option | Result |
|---|---|
| Silence is no outage | A killed follower would fail every query of its replica, against the manual |
| The record reports the throttling | It needs a PUT, which is what fails |
| Readers connect to the follower | It would decide every case in which they can reach it, but needs an open port on each follower, and a route to it |
| Readers read the source | They have no credentials for it, and its commits do not show whether the follower runs |
| The follower deletes its record | A late `If-None-Match` PUT could then bring back an earlier record, which breaks the bound on the clocks |
| **After 8 s of silence, a reader renews its lease, and a throttled reply restarts the 12 s** | Chosen. S3, GCS and Azure throttle a prefix, a bucket or an account, so the reader gets the follower's replies. It needs nothing of the follower, which can have an earlier release |
| **The follower deletes a marker after 2 s of deferred writes, and silence without it is no outage** | Chosen. It covers a limit on one client or one key, and readers without a lease. One admitted DELETE lasts for any duration, where records need a PUT in each 12 s |

Throttling can end just before the reader's PUT, so an outage also needs an unchanged record 2 s after it. A healthy follower costs one more PUT a minute, and its readers nothing.
A missing marker also voids the outage that the last record reports, which can have ended since, so the follower keeps its marker while its source has one.
It also keeps it [while the replica is current](bugs/deleted-marker-blocks-a-replica.md), and deletes it [in a full store](bugs/replica-answers-with-old-data-in-a-full-store.md) that keeps the replica behind.
A follower that ends while its marker is deleted makes the replica's queries wait, and then fail, until it is restarted or the replica is promoted.

**What no reader can notice.** Suppose that the store refuses every write of the follower from one instant on, DELETEs too, and no write of the reader, or the reader may not write. The bucket's content and every reply to the reader are then
those of a run in which the follower was killed at that instant. The manual requires an answer in that run, so the reader answers in both. `test_reader_notices_that_only_the_follower_is_throttled_completely` is the expected failure.

## Wrong guesses

- With the longer wait, a dormant reader whose poll had just succeeded failed with "the lease cannot be renewed" when the failures began before its lease's PUT. Seed 189 of the simulation showed it. A
  failed renewal now ends a request only while the store replies to others.
- That the marker matters only once a record has been unchanged for 8 s. A reader that polls rarely, or is new, sees an old record for the first time, and trusted the outage in it in 9 of 20 runs.
