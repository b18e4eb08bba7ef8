"""Runs the Zinfandel workload on hundreds of readers, on one machine or on many.

| Module | Job |
|---|---|
| `recorder` | Collects every history on the store's machine, and is the common clock |
| `client` | What writers and readers share: the history stream, the volume and the stop signal |
| `sampling` | Periodic records of the store, of mounts and of machines |
| `store_role`, `writer_role`, `reader_role` | The process that runs on each kind of machine |
| `local_run` | Starts every role on one machine, and injects a schedule of faults |
| `recording` | Loads a run, and checks it with `promises` |
| `figures`, `plot`, `report` | The figures against their targets, the timeline, and their files |
| `cli` | `python -m fleet` |
"""
