"""Requests to a mount's `/metrics` and `/health` endpoints."""

import json
import re
import urllib.error

from e2e.support import wait_until
from testkit.store_processes import HTTP_OPENER

METRICS_OPTIONS = ["--metrics-address=0", "--log-format=json"]


def find_metrics_address(mount):
    pattern = r'"address":"([^"]+)"'
    return wait_until(lambda: re.search(pattern, mount.read_log()))[1]


def send_request(mount, path):
    """Returns the status code and the body."""
    try:
        response = HTTP_OPENER.open(f"http://{find_metrics_address(mount)}{path}", timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode()


def get_health(mount):
    status_code, body = send_request(mount, "/health")
    return status_code, json.loads(body)


def get_health_state(mount):
    status_code, health = get_health(mount)
    return status_code, health["state"]


def get_metric(mount, name, label=""):
    """Returns the value of the one sample of `name` whose labels contain the text `label`."""
    lines = send_request(mount, "/metrics")[1].splitlines()
    [line] = [line for line in lines if line.startswith(f"{name}{{") and label in line]
    return float(line.rpartition(" ")[2])
