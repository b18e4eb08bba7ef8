# A pause extends a superseded snapshot

**Found by** the promise checker of an independent tester (a model), in a run of 41 minutes with 11 transactions. **Open.**

**Symptom.** A reader and its daemon were paused from 20 s to 1,765 s of a transaction, whose version was replaced after 31 s. The transaction still read the right rows 2,169 and 2,369 s after that replacement. Guarantee 5 ends its reads after 2,100 s.

**Cause.** From the source: `superseded_at` is the time at which the daemon sees the newer version, which was the end of the pause. Release `c98c3b9c` has the same code.

**No fix was attempted.** The last confirmation of the old version is no substitute, because the real replacement can be much later, and the transaction would then end too early.

**Test.** None.
