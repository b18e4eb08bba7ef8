"""Benchmarks of pailfs, each with its floor or its peers in the same run.

Run them with `scripts/benchmark`. The store is the emulator, at 50-150 ms for each request and
90 MB/s for each connection. A wrong answer or a failed request fails the benchmark. A missed target
is only reported.
"""
