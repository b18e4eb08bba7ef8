# File times made the simulation nondeterministic

**Symptom.** `a_seed_determines_its_run` failed in a gate run, with two different traces of seed 5.

**Cause.** A file's modification time came from the real clock. The time is stored in the namespace, and affects the size of a journal entry. In seed 5, that size was
at the threshold for storing a segment. The five distinct divergences all began with one PUT under `commits/`. The first guess, the order of wake-ups, was wrong.

**Fix.** The time comes from `Platform`. With `pailfs-simulation --trace 5`, 10 of 60 traces differed from the others before the change.
Afterwards, 100 traces of each of the seeds 0 to 19 were identical.
