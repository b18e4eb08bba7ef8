"""Histories that repeat dashboard queries, so that readers reuse plans, aggregates and results.

| Module | Job |
|---|---|
| `changes` | The schema, and the writer's random changes of it |
| `queries` | The queries, and the ways in which they get their values |
| `clients` | A reader's connection beside one of stock DuckDB, with the same session state |
| `history` | One seed's sequence of changes and comparisons |
"""
