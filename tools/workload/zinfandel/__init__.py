"""The Zinfandel Logistics workload, which the demo, the fault tests and the benchmarks share.

| Module | Job |
|---|---|
| `workload` | Parameters and constants that define the data |
| `ingest` | Schema, and the SQL of each commit |
| `depots`, `depot_writer` | Further writer connections, with DDL, rollbacks and large commits |
| `transactions` | A commit and its records |
| `dashboards` | The SQL of each query |
| `oracle` | The expected answer of each query, computed without DuckDB |
| `audit` | Constraint and index checks on an open database |
| `connections` | Access through the Python API, a mount or a local file |
| `writer`, `reader` | The two kinds of process |
| `cli`, `process` | Their command line, and a wrapper that starts them |
| `history` | The JSON-lines records that those processes emit |
| `demo`, `demo_view` | `scripts/demo` |
| `checker`, `summary` | Wrong answers, latency and staleness in a history |

`python -m zinfandel --help` lists the commands.
"""
