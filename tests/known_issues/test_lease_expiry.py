"""The leases of dead readers, in a volume without a running writer."""

import time

from e2e.commands import get_status, run_successfully
from known_issues.symptoms import KNOWN_ISSUE, check_result

pytestmark = KNOWN_ISSUE

# Exceeds the lifetime of a lease of 48 s. `gc` itself waits for a lifetime of up to 60 s.
RUN_INTERVAL_SECONDS = 70


def test_two_runs_of_gc_expire_a_lease(url, attach, start_mount):
    attach("writer", writer=True).execute("CREATE TABLE items (id INT)").close()
    start_mount("reader", options=["--lease-duration=48s"]).kill()
    run_successfully("gc", url)
    assert len(get_status(url)["leases"]) == 1
    time.sleep(RUN_INTERVAL_SECONDS)
    run_successfully("gc", url)
    check_result(len(get_status(url)["leases"]), expected=0, symptom=1)
