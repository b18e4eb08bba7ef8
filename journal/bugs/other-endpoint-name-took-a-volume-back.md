# Another name of the endpoint took a volume back

**Found by** the developer (a model) of [the fix for symbolic links](link-took-a-directory-volume-back.md), as its limit.

**Symptom.** A fenced process that attached through another name of the endpoint fenced its successor without `takeover=true`. A second
attach in one DuckDB instance likewise fenced the first.

**Cause.** The process remembered its writers by their address.

**Fix.** It also keeps each writer until that closes as the owner, or the process itself replaces it, and sends those with the fence. The
daemon refuses a manifest that records one as replaced, or that belongs to an attached one. After more than 16 takeovers, the epoch of a
writer that has ended decides.

**Rejected.** The volume id alone: a copy of the bucket's objects keeps it, so a process that had the original open could not attach the copy.
One record for each volume id was tried first: an independent tester (a model) erased it by attaching such a copy, and showed that the
epoch of the copy's working writer blocked the original.

**Cost.** The socket protocol has a new version. A copy of the objects that was made after this process's writer opened, and before it
closed as the owner, can need `takeover=true`. So can a volume that is over 16 epochs ahead of a copy whose writer has failed in this process.

**Test.** The last four in `tests/extension/test_standby_restarts.py`.
