"""Checks the histories of Zinfandel writers and readers against the promises of pailfs.

| Module | Job |
|---|---|
| `timeline` | Record types, and the index of a history that the checks share |
| `streams` | One history for each writer connection |
| `checks` | One function for each promise |
| `__main__` | `python -m promises HISTORY...` |
"""
