"""A request that arrives after an outage is fresh, however slowly the store replies at first."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import pailfs
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows

ACTIONS = ("reset", "error", "black_hole")


def read_version(mount, link):
    return int((mount.mountpoint / link).readlink().name)


def run_requests(requests):
    with ThreadPoolExecutor(len(requests)) as pool:
        futures = {name: pool.submit(request) for name, request in requests.items()}
    return {name: future.result() for name, future in futures.items()}


def test_only_a_request_in_the_outage_gets_the_old_snapshot(
    store, url, writer, start_mount, cleanup, monkeypatch
):
    requests = {}
    for action in ACTIONS:
        monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint(action))
        reader = cleanup.enter_context(pailfs.open_reader(url))
        requests[action, "reader"] = partial(count_rows, reader)
        mount = start_mount(f"{action}_mount")
        for link in ("latest", "refresh"):
            requests[action, link] = partial(read_version, mount, link)
    actions = {action + suffix: action for action in ACTIONS for suffix in ("", "_mount")}
    old_results = run_requests(requests)
    with ExitStack() as outage:
        for client, action in actions.items():
            outage.enter_context(store.add_rule(action, client=client)).wait_until_triggered()
        writer.execute("INSERT INTO items VALUES (1)")
        time.sleep(FRESHNESS_BOUND_SECONDS)
        assert run_requests(requests) == old_results
        for client in actions:
            store.set_network(client=client, latency_ms=(4000, 4000))
    results = run_requests(requests)
    assert [name for name in requests if results[name] <= old_results[name]] == []
