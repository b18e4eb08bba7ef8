"""A dashboard web service. Its worker processes share one mount and one block cache.

Usage: PAILFS_URL=s3://bucket/shipments gunicorn --workers 4 --threads 8 dashboard:app
"""

import os

import duckdb
from flask import Flask, Response, jsonify, request

import pailfs

TOTALS_QUERY = "SELECT destination, sum(weight) FROM shipments GROUP BY ALL ORDER BY ALL"

app = Flask(__name__)
# A Reader is safe to use from several threads, and after a fork (gunicorn --preload).
reader = pailfs.open_reader(os.environ["PAILFS_URL"], config={"memory_limit": "2GiB"})


@app.get("/totals")
def get_totals() -> Response:
    """Returns the totals of one snapshot.

    Each worker advances on its own. A client that sends the last `version` as `min_version` never
    gets an older snapshot, whichever worker or machine answers.
    """
    min_version = request.args.get("min_version", default=0, type=int)
    with reader.cursor(min_version=min_version, max_staleness=60) as cursor:
        [(shipment_count,)] = cursor.execute("SELECT count(*) FROM shipments").fetchall()
        weights = dict(cursor.execute(TOTALS_QUERY).fetchall())
        return jsonify(version=cursor.version, shipment_count=shipment_count, weights=weights)


@app.errorhandler(pailfs.StaleSnapshotError)
@app.errorhandler(duckdb.IOException)
def report_unavailable(error: Exception) -> tuple[Response, int]:
    app.logger.warning("request failed: %s", error)
    return jsonify(error="no recent snapshot is available"), 503
