"""A proxy behind which only one client sees a store without atomic conditional writes."""

import threading
import time
from collections import Counter
from urllib.parse import unquote

from testkit.aws_mocks import MockServer, forward_request

RACE_SECONDS = 0.2


def start_faulty_proxy(cluster, mode):
    """Returns the proxy's endpoint. `mode` has the meaning of the emulator's `--conditions`."""
    store, pending_counts, lock = cluster.store, Counter(), threading.Lock()

    def handle_request(request):
        if request.method != "PUT":
            return forward_request(request, store.get_endpoint("proxied"))
        with lock:
            is_racing = pending_counts[request.path] > 0
            pending_counts[request.path] += 1
        time.sleep(RACE_SECONDS)
        with lock:
            is_racing |= pending_counts[request.path] > 1
        reply = forward_request(request, store.get_endpoint("proxied"))
        with lock:
            pending_counts[request.path] -= 1
        if reply[0] not in (409, 412) or (mode == "non_atomic" and not is_racing):
            return reply
        key = unquote(request.path).removeprefix(f"/{store.bucket}/")
        result = store.s3.put_object(Bucket=store.bucket, Key=key, Body=request.body)
        return 200, {"etag": result["ETag"], "x-goog-generation": 1}, b""

    return cluster.cleanup.enter_context(MockServer(handle_request)).endpoint
