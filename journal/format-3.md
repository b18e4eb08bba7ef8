# Format 3: a required feature instead of a new frame

## Problem

The commit journal and the pins of branches protect objects in ways that a collector of format 2 does not know, and its writer drops
every field that it does not know. Both must refuse a volume that has them. Its readers need neither.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Frame version 3 | Every reader of an earlier release stops, so a fleet would have to update all dashboards before its first new volume |
| One feature for each function, set on first use | The journal is on by default, so every new volume has one anyway. A volume would also leave its older writers behind without `pailfs upgrade` |
| **The frames of format 2, and the collector feature `format-3`** | Chosen. `b5c6ab1` and `217cbbd` already check it before they fence, commit, collect or delete |

The feature exists only in the stored form. In memory it is `Format::V3`, so that formats compare by their order. A volume that an earlier
reader would misread, such as a replica, also has a reader feature of its own.

## The upgrade

It is one change of the settings, as for [format 2](format-2.md), and keeps the retention and the minimum age. A lease now says whether its
holder implements format 3. The command refuses while an older *writer* holds one, and ignores the readers of format 2, which continue.
Format 1 goes directly to format 3.

A tombstone stays in format 2, so any release with tombstones can create the next volume.

## Creating format 2

A fleet that creates a volume for each new tenant cannot update all its writers at once, so `PAILFS_NEW_VOLUME_FORMAT=2` exists. The tests in
which an earlier release writes to a volume of this one use it, through the marker `format_2`.

**Test.** `tests/e2e/test_format_3.py`, with the binaries of both releases.
