"""A seeded differential test: readers and new writers must return what the writer returned.

| Module | Job |
|---|---|
| `values`, `tables` | Column types with their random expressions, and the tables that exist |
| `data_statements`, `schema_statements` | Random DML and DDL |
| `probes` | The queries whose answers are compared |
| `oracle` | The writer's answers at each version |
| `routes` | Access through the Python API, the extension, or stock DuckDB on a mount |
| `writer`, `child_process` | The writer, in a process that can be killed |
| `readers` | The kinds of reader |
| `history` | One seed's sequence of statements, checkpoints, takeovers and restores |
| `__main__` | `python -m differential --help` |
"""
