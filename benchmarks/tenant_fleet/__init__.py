"""Runs the traffic of `tenants` on many machines, with the recorder and the faults of `fleet`.

| Module | Job |
|---|---|
| `workload` | The tenants' tables, receipts that exceed a cache, and the long query |
| `writer_role`, `reader_role` | The load and the ingest; the requests and the long query |
| `balancer` | Each machine's share of the requests |
| `request_log` | The compact record of every request |
| `counters` | The kernel's counters of a machine |
| `recording`, `checks` | Loads a run; checks the promises and the sampled answers |
| `request_tables`, `machine_tables`, `report` | The tables of latency and of where the time goes |
| `local_run`, `__main__` | Every role on one machine; `python -m benchmarks.tenant_fleet` |
"""
