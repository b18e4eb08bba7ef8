"""Appends a Polars DataFrame to a volume, and reads the result with Polars and pandas.

Usage: python dataframes.py s3://bucket/shipments
"""

import sys

import polars

import pailfs

url = sys.argv[1]
batch = polars.DataFrame({"destination": ["Lyon", "Oslo", "Lyon"], "weight": [1.5, 4.0, 2.5]})

with pailfs.open_writer(url) as writer:
    writer.execute("CREATE TABLE IF NOT EXISTS shipments (destination TEXT, weight DOUBLE)")
    writer.execute("INSERT INTO shipments FROM batch")  # DuckDB resolves the Python variable.
    version = writer.version

query = "SELECT destination, sum(weight) AS weight FROM shipments GROUP BY ALL ORDER BY ALL"
with pailfs.open_reader(url) as reader, reader.cursor(min_version=version) as cursor:
    print(cursor.sql(query).pl().write_csv(), end="")
    print(cursor.sql(query).df().to_json(orient="records"))
