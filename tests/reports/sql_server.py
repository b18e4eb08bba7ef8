"""A DuckDB client process that reads one JSON request per line and prints one JSON reply."""

import json
import sys
from contextlib import suppress

import duckdb

BASE_CONFIG = {"threads": 2, "autoinstall_known_extensions": False}


def serve_requests():
    connection = duckdb.connect(config=BASE_CONFIG)
    for request in map(json.loads, sys.stdin):
        try:
            if "query" in request:
                reply = {"rows": connection.execute(request["query"]).fetchall()}
            else:
                with suppress(duckdb.Error):
                    connection.close()
                config = BASE_CONFIG | request["config"]
                connection = duckdb.connect(request["path"], request["read_only"], config)
                reply = {"rows": []}
        except duckdb.Error as error:
            reply = {"error": f"{type(error).__name__}: {error}"}
        print(json.dumps(reply, default=str), flush=True)


if __name__ == "__main__":
    serve_requests()
