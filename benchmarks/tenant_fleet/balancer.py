"""Stands in for a load balancer with a static weight for each of the machines `reader-N`.

A `rate` record selects the first `machine_count` machines. A `weights` record has their `weights`.
"""

import time

from benchmarks.tenant_fleet.counters import compute_busy_share
from fleet.faults import INJECTOR_MACHINE
from fleet.recorder import Address, RecorderClient, open_history
from zinfandel.history import Record, read_clock


def fetch_machine_rate(client: RecorderClient, machine: str) -> float:
    """Return the requests a second of `machine`, or 0 before the first `rate` record."""
    records = client.query_status(INJECTOR_MACHINE)["records"]
    if "rate" not in records:
        return 0.0
    weights = _select_weights(records)
    return float(records["rate"]["request_rate"] * weights.get(machine, 1) / sum(weights.values()))


def balance_machines(recorder: Address, seconds: float) -> dict[str, float]:
    """Divide each weight by its machine's CPU use over `seconds`. Return them with a mean of 1."""
    client = RecorderClient(recorder)
    weights = _select_weights(client.query_status(INJECTOR_MACHINE)["records"])

    def fetch_cpu_seconds(machine: str) -> Record:
        return dict(client.query_status(machine)["records"]["counter_sample"]["cpu_seconds"])

    first_samples = {machine: fetch_cpu_seconds(machine) for machine in weights}
    time.sleep(seconds)
    for machine, first in first_samples.items():
        last = fetch_cpu_seconds(machine)
        weights[machine] /= compute_busy_share(
            {state: last[state] - first[state] for state in last}
        )
    scale = len(weights) / sum(weights.values())
    weights = {machine: round(weight * scale, 3) for machine, weight in weights.items()}
    history = open_history(recorder, INJECTOR_MACHINE)
    history.append_record("weights", weights=weights, started_at=read_clock())
    return weights


def _select_weights(records: dict[str, Record]) -> dict[str, float]:
    weights = records.get("weights", {}).get("weights", {})
    machines = [f"reader-{index}" for index in range(records["rate"]["machine_count"])]
    return {machine: weights.get(machine, 1.0) for machine in machines}
