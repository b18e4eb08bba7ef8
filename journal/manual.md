# A manual of under 10,000 words

## Problem

The manual had 27,039 words on 17 pages, and a review found eight statements that were no longer true. Each was a second
copy of a fact: a flag's table beside `--help`, a limit beside the list of its tests, or a figure of code that had been deleted.
The extension had become the default route, and most pages still described the mount first.

## Options

| Option | Result |
|---|---|
| Shorten each page in place | Rejected without a trial: the pages were cut by component, so one task, such as a backup, was on three of them |
| One page for each task, and each fact once | Chosen. The first draft had about 6,700 words, which leaves room for the features to come |

## Where the rest went

| Content | Place |
|---|---|
| Flags and metric names | `--help`, and the `HELP` lines of `/metrics`, which cannot drift from the code |
| The tests of each guarantee | `tests/README.md` |
| The emulator, the fleet, the differential test, the history checker, the benchmarks' workloads | A README beside each |
| systemd, containers, Kubernetes | `deploy/README.md` |
| The constants of admission, prefetch and the cache's quota | Their modules, which already had them with their reasons |
| Figures of readers that reopened a mount for each commit, and of the run on one machine | Git history, at `2460cd4` |

`tests/e2e/test_documentation_links.py` then failed above 10,000 words, and on a broken link: the move broke five in the journal.

## The second rewrite: whole sentences

Later features took the manual to 14,700 words, under a limit that each change had met by shortening sentences. The result had sentences such as
"the oldest transaction fails with `snapshot expired` once all on its version are 5 s old". It used "replica" for two things, and defined neither "fence" nor "lease".
The wrong guess was that a word limit keeps a manual readable: it made compression the cheapest way to add a fact.

| Option | Result |
|---|---|
| Expand each sentence in place | Rejected without a trial: it needs a higher limit, and leaves the reference before the tasks |
| Rewrite by task, and drop what `--help`, docstrings and error messages say | Chosen. The rewritten pages went from 12,060 to about 10,100 words, with a new glossary. A second pass against the old text restored 850 words of limits |

The constants of dormancy, peers and checkpoints moved to `docs/internals/`, which grew from 3,500 to 4,100 words. The guarantees link to the known issues that limit them, instead of
summarizing those. The user manual and the internals now have separate limits, whose sum is the earlier 18,500 words.
