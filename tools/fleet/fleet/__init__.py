"""Runs the Zinfandel workload on hundreds of readers, on one machine or on many.

| Module | Job |
|---|---|
| `recorder` | Collects every history on one machine, and is the common clock |
| `client` | What writers and readers share: the history stream, the volume and the stop signal |
| `sampling` | Periodic records of the store, of mounts and of machines |
| `recorder_role`, `writer_role`, `reader_role` | The process that runs on each kind of machine |
| `faults` | Reads a schedule of faults, injects them, and marks them in the history |
| `local_run` | Starts every role on one machine |
| `recording` | Loads a run, and checks it with `promises` |
| `figures`, `latency_figures`, `resource_figures` | The figures, against their targets |
| `plot`, `report` | The timeline, and the files of a report |
| `cli` | `python -m fleet` |
"""
