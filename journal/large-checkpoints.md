# A checkpoint of 8,000 blocks

## Problem

On 30 machines, the checkpoint stopped all commits for 11 s. DuckDB writes a checkpoint's blocks under one lock, and each write waited for the daemon's reply.
The writer used 1.3 of its 4 cores. With pipelined writes, the statement and its commit take 8.7 s instead of 15.0 s on those cores.
