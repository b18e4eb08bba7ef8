"""An example reader, as a web service. Its worker processes share one daemon and one cache.

Usage: PAILFS_URL=s3://bucket/shipments DAEMON_OPTIONS=--cache-size=20GiB gunicorn reader:app
"""

import os
import shlex

from flask import Flask, Response, jsonify, request

import pailfs

app = Flask(__name__)
daemon_options = shlex.split(os.environ.get("DAEMON_OPTIONS", ""))
reader = pailfs.open_reader(os.environ["PAILFS_URL"], mount_options=daemon_options)


@app.get("/totals")
def get_totals() -> Response:
    """Returns the totals of a snapshot that includes the version `min_version`."""
    with reader.cursor(min_version=request.args.get("min_version", default=0, type=int)) as cursor:
        query = "SELECT count(*), max(id), sum(weight) FROM shipments"
        [(shipment_count, max_id, weight)] = cursor.execute(query).fetchall()
        return jsonify(
            version=cursor.version, shipment_count=shipment_count, max_id=max_id, weight=weight
        )


@app.get("/ready")
def get_readiness() -> str:
    """Succeeds once the reader is open. It stays ready in an outage, and serves its snapshot."""
    return "ok"
