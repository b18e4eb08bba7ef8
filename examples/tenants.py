"""A web service with a database for each tenant. One DuckDB instance and one daemon hold them all.

Usage: PAILFS_URL=s3://bucket/tenants gunicorn --workers 1 --threads 32 tenants:app
"""

import os
import re
import resource

import duckdb
from flask import Flask, Response, abort, jsonify, request

import pailfs

app = Flask(__name__)
# Each attached database takes about three file descriptors.
_, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
instance = duckdb.connect(config={"allow_unsigned_extensions": True, "async_threads": 16})
instance.load_extension(pailfs.get_extension_path())


def connect_tenant(tenant: str) -> duckdb.DuckDBPyConnection:
    """Returns a new connection to the tenant's database, which the first request creates."""
    if not re.fullmatch("[a-z0-9_]{1,64}", tenant):
        abort(404)
    url = f"{os.environ['PAILFS_URL']}/{tenant}"
    connection = instance.cursor()
    connection.execute(
        f"ATTACH IF NOT EXISTS 'pailfs:' AS tenant_{tenant} (writer true, url ?)", [url]
    )
    return connection.execute(f"USE tenant_{tenant}")


@app.put("/tenants/<tenant>")
def create_tenant(tenant: str) -> Response:
    with connect_tenant(tenant) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS shipments (destination TEXT, weight DOUBLE)")
    return jsonify(tenant=tenant)


@app.post("/tenants/<tenant>/shipments")
def add_shipment(tenant: str) -> Response:
    """Returns once the shipment is saved in the bucket."""
    row = [request.form["destination"], request.form.get("weight", type=float)]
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
