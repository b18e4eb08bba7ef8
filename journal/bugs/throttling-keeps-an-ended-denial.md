# Throttling keeps the error of a denial that has ended

**Found by** the promise checker of an independent tester (a model), in one run. **Open.**

**Symptom.** The store denied a reader's access, and then throttled all of its requests for a further 39 s. Six queries in that time failed with `access denied` after 5 s, instead of waiting. None gave old data.

**Cause.** From the source: only a reply to a read clears a denial, and throttling is no such reply.

**No fix was attempted.** A store can throttle a request before it checks its credentials, so throttling does not show that access is back.

**Test.** None.
