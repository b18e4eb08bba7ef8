#!/usr/bin/env bash
# Writes and reads a volume with the stock DuckDB command line.
# Usage: command_line.sh s3://bucket/shipments
set -euo pipefail
shopt -s nullglob dotglob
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
# Another file name would add a second database to an existing volume.
export DATABASE=shipments.duckdb
for path in writer/latest/*; do
    # A database has DUCK at offset 8. A killed `pailfs export` leaves an incomplete one.
    magic=$(head --bytes=12 "$path" | tr --delete --complement '[:upper:]')
    if [[ $magic == *DUCK && $path != */.pailfs-export-* ]]; then
        DATABASE=${path##*/}
        break
    fi
done
duckdb "writer/latest/$DATABASE" "
    CREATE TABLE IF NOT EXISTS shipments (destination TEXT, weight DOUBLE);
    INSERT INTO shipments VALUES ('Lyon', 1.5);"

pailfs mount "$url" reader
name=${DATABASE//\'/\'\'}
duckdb -bail -csv -noheader <<SQL
SET storage_block_prefetch = 'ALWAYS_PREFETCH';
ATTACH OR REPLACE 'reader/latest/$name' AS db (READ_ONLY);
SELECT 'first snapshot', count(*) FROM db.shipments;

.shell duckdb writer/latest/"\$DATABASE" "INSERT INTO shipments VALUES ('Oslo', 4.0)"
SELECT 'same snapshot', count(*) FROM db.shipments;

-- latest/ usually trails the writer by a second. refresh/ polls the bucket first.
ATTACH OR REPLACE 'reader/refresh/$name' AS db (READ_ONLY);
SELECT 'next snapshot', count(*) FROM db.shipments;
SQL
