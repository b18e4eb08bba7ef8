# A client that is suspended inside ATTACH finds its snapshot released

**Symptom.** `test_paused_reader_catches_up_before_it_answers` once got `EIO` from an `ATTACH` on a mount, after its client's pause of 25 s.

**Cause.** The pause began after DuckDB had resolved `latest`, and before it had opened the file. The mount releases a superseded snapshot that has had no
open file for 10 s. Delaying the fourth `readlink` of `latest` by 16 s, with `strace --inject`, reproduces it. Delaying the first two does not.

| Option | Result |
|---|---|
| Retain each resolved snapshot for the lease duration | Not built. `ls -l` would then keep 35 minutes of garbage |
| A longer grace period | Not built. A longer pause fails in the same way |
| Serve the newest snapshot at the old path | Wrong: the files of a snapshot never change |
| The client repeats the `ATTACH` | Chosen, so this remains a limit of the mount. It is an error, never a wrong answer |

The manual states the limit. The workload's client repeats an `ATTACH` once, and only if it took over 10 s, could not open a snapshot's file, and `latest` has moved.
With that, the reproduction gets the newest commit.
