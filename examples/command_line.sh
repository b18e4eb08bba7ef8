#!/usr/bin/env bash
# Writes and reads a volume with the stock DuckDB command line.
# Usage: command_line.sh s3://bucket/shipments
set -euo pipefail
shopt -s nullglob
url=$1
directory=$(mktemp --directory)
cd "$directory"

remove_mounts() {
    for mountpoint in *; do
        pailfs unmount "$mountpoint" && rmdir "$mountpoint"
    done
    rmdir "$directory"
}
trap remove_mounts EXIT

pailfs mount "$url" writer --writer
duckdb writer/latest/shipments.duckdb "
    CREATE TABLE IF NOT EXISTS shipments (destination TEXT, weight DOUBLE);
    INSERT INTO shipments VALUES ('Lyon', 1.5);"

pailfs mount "$url" reader
duckdb -bail -csv -noheader <<'SQL'
SET storage_block_prefetch = 'ALWAYS_PREFETCH';
ATTACH OR REPLACE 'reader/latest/shipments.duckdb' AS db (READ_ONLY);
SELECT 'first snapshot', count(*) FROM db.shipments;

.shell duckdb writer/latest/shipments.duckdb "INSERT INTO shipments VALUES ('Oslo', 4.0)"
SELECT 'same snapshot', count(*) FROM db.shipments;

-- `latest` usually trails the writer by a second. `refresh` polls the bucket first.
ATTACH OR REPLACE 'reader/refresh/shipments.duckdb' AS db (READ_ONLY);
SELECT 'next snapshot', count(*) FROM db.shipments;
SQL
