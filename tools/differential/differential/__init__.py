"""A seeded differential test: readers and new writers must return what the writer returned.

| Module | Job |
|---|---|
| `values`, `tables` | Column types with their random expressions, and the tables that exist |
| `data_statements`, `schema_statements`, `object_statements` | Random DML and DDL |
| `steps`, `concurrent_steps` | The kinds of step, their series, and transactions on threads |
| `modelled_steps`, `resource_steps`, `ledger` | Steps whose results a model predicts |
| `probes` | The queries whose answers are compared |
| `oracle` | The writer's answers at each version |
| `routes` | Access through the Python API, the extension, or stock DuckDB on a mount |
| `writer` | The writer, in a process that can be killed |
| `local_file`, `connections` | Stock DuckDB, whose rows and refusals the writer must have |
| `refusals` | The errors that are correct although the local file has not given them |
| `executor` | Runs each statement on both, and checks each commit |
| `readers` | The kinds of reader |
| `history` | One seed's sequence of statements, checkpoints, takeovers and restores |
| `reuse` | Other histories, which repeat dashboard queries and compare with stock DuckDB |
| `__main__` | `python -m differential --help` |
"""
