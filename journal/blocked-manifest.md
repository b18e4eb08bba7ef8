# A frozen writer blocks the manifest on MinIO

## Problem

One run of `test_without_fuse.py` on MinIO failed at a load average of 45. It had stopped a writer's daemon with SIGSTOP,
and the next writer's open ended with `no reply within 6.0s`. No rule of the emulator was active.

## Cause

MinIO takes a key's lock for a conditional PUT before it has the body. A script sent only the headers of such a PUT, and a
GET of that key then took 29.8 s. The failed run has no trace of its requests, so it is inferred that the signal fell between the
headers and the body of a manifest write.

## Decisions

| Option | Result |
|---|---|
| A longer timeout for the first request | Rejected: a wrong endpoint would be reported after 45 s instead of 6 |
| After 2 s, read another key. If the store answers that, wait for the manifest | Chosen. It adds no request to an ordinary open |

Running readers cannot see the manifest for those 30 s either, so for them it is an outage. The history checker knows only the
outages that a test injects. The emulator's proxy therefore forwards a conditional PUT only with its whole body, and a test of
its own blocks the manifest during an open. The table of stores states MinIO's limit.

Readers now wait for a blocked manifest, and [the proxy no longer buffers](stricter-oracles.md).
