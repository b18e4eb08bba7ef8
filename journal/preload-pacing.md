# A share's preload yields to requests

## The problem

Two minutes after a third of 30 machines were lost, the others took over their shares, 3.3 GB each, and the request p99 exceeded 3 s
([time-breakdown.md](time-breakdown.md)). The median machine's cores went from 40% to 86 to 92% busy, at about 78 MB/s.

## Decision

A daemon that has requests keeps one small batch in flight, and pauses for longer the busier its CPUs are. A cold share is not paced.
