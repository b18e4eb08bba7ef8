"""The main job on pailfs, a local DuckDB file, DuckLake and ClickHouse, on equal cores."""
