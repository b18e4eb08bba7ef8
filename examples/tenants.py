"""A web service with a database for each tenant. One DuckDB instance and one daemon hold them all.

Usage: PAILFS_URL=s3://bucket/tenants gunicorn --workers 1 --threads 32 tenants:app
"""

import os
import re
import resource
import threading

import duckdb
from flask import Flask, Response, abort, jsonify, request

import pailfs

app = Flask(__name__)
# Each attached database takes about three file descriptors.
_, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
instance = duckdb.connect(config={"allow_unsigned_extensions": True, "async_threads": 16})
instance.load_extension(pailfs.get_extension_path())
# Has each tenant whose volume exists. Its lock serializes the attaches and the schema changes.
tenant_locks: dict[str, threading.Lock] = {}


def has_volume(url: str) -> bool:
    try:
        pailfs.status(url)
    except pailfs.MountError as error:
        if "the volume does not exist" in str(error):
            return False
        raise
    return True


def connect_tenant(tenant: str, *, may_create: bool = False) -> duckdb.DuckDBPyConnection:
    """Returns a new connection to the tenant's database."""
    url = f"{os.environ['PAILFS_URL'].rstrip('/')}/{tenant}"
    if not re.fullmatch("[a-z0-9_]{1,64}", tenant):
        abort(404)
    # Attaching a writer creates its volume.
    if not (may_create or tenant in tenant_locks or has_volume(url)):
        abort(404)
    path = f"pailfs:{url}?writer=true".replace("'", "''")
    connection = instance.cursor()
    with tenant_locks.setdefault(tenant, threading.Lock()):
        # With an unchanged path and no options in parentheses, this replaces only a failed writer.
        connection.execute(f"ATTACH OR REPLACE '{path}' AS tenant_{tenant}")
    return connection.execute(f"USE tenant_{tenant}")


@app.put("/tenants/<tenant>")
def create_tenant(tenant: str) -> Response:
    with connect_tenant(tenant, may_create=True) as connection, tenant_locks[tenant]:
        connection.execute("CREATE TABLE IF NOT EXISTS shipments (destination TEXT, weight DOUBLE)")
    return jsonify(tenant=tenant)


@app.post("/tenants/<tenant>/shipments")
def add_shipment(tenant: str) -> Response:
    """Returns once the shipment is saved in the bucket. After a 503, it can be saved or not."""
    if (weight := request.form.get("weight", type=float)) is None:
        abort(400, "weight must be a number")
    row = [request.form["destination"], weight]
    with connect_tenant(tenant) as connection:
        connection.execute("INSERT INTO shipments VALUES (?, ?)", row)
    return jsonify(saved=True)


@app.get("/tenants/<tenant>/totals")
def get_totals(tenant: str) -> Response:
    with connect_tenant(tenant) as connection:
        query = "SELECT destination, sum(weight) FROM shipments GROUP BY ALL"
        return jsonify(dict(connection.execute(query).fetchall()))


@app.errorhandler(duckdb.CatalogException)
def report_unknown_tenant(_error: Exception) -> tuple[Response, int]:
    return jsonify(error="the tenant has not been created"), 404


@app.errorhandler(duckdb.IOException)
@app.errorhandler(duckdb.TransactionException)
@app.errorhandler(duckdb.FatalException)
def report_unavailable(error: Exception) -> tuple[Response, int]:
    app.logger.warning("request failed: %s", error)
    return jsonify(error="the tenant's database is not available"), 503
