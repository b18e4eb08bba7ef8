# The identity of a series of versions

## Problem

A replica shows its source's version numbers. When a follower takes over an existing volume, moves to another source, or undoes a promotion, the numbers
start to count another history, and readers compared them with the old ones. Five reproductions gave wrong rows for `min_version`, too low a staleness, or
a change without a changed table. A range of 10^12 numbers cannot identify a history, because every ordinary volume starts in the first one.

## Options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Put the identity into the version | `min_version` is one integer that users already store, and volumes in series 0 exist |
| Fail every reader at each change of the history | The documented failback keeps readers running, and its numbers only ascend |
| Let a reader go back to a lower version by itself | Its versions must not decrease, and held versions, the change log and the callers' tokens all rely on that |
| A random id in every replica's manifest | An earlier release's follower drops the field, which would end all readers without any change of the files |
| **Derive the id from the source's volume id, and store one only after a discard** | Chosen. Both new fields are optional, and earlier releases ignore them |

A reader accepts another id only at a higher version than it knew before it sent the request. Its versions therefore still ascend, and a late reply is recognized by its number.

## The time before a reader has noticed

A reader answers `min_version` without a request if its version is high enough. So the id alone leaves a window of one poll, or 14 s at worst, in which the old rows meet a number of the new source.
A poll for each such request would close it, at the price of a round trip in every dashboard query. Instead the takeover marks the files, and the follower waits out the freshness bound before it publishes.
Once the first copy is visible, every reader outside an outage has seen the mark, or must poll. The wait applies only with `--replace`, to unrelated files whose numbers overlap the source's.

In the first poll interval after the takeover, a reader can still accept such a number, as it did before the follower started. So can a reader that an outage cuts off throughout.
The model `series` finds a wrong answer without the mark, without the wait, and without the id.

## Wrong guesses

- That the client could order replies by their time of measurement. That time is only a lower bound, so two threads' replies can swap.
- That any "volume replaced" error should revoke a reader's confirmations. A missing manifest reports the same error, and can come back. Only a replaced series revokes them.
