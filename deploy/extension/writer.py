"""An example writer. Of several processes, one commits and the others wait as standbys.

Usage: PAILFS_URL=s3://bucket/shipments python writer.py [DAEMON_OPTION...]
"""

import os
import signal
import sys
import time

import pailfs

BATCH_ROW_COUNT = 100
BATCH_INTERVAL_SECONDS = 1
CREATE_TABLE = "CREATE TABLE IF NOT EXISTS shipments (id BIGINT PRIMARY KEY, weight DOUBLE)"
# The position in the input comes from the database, so a takeover loses and repeats no batch.
INSERT_BATCH = """
    INSERT INTO shipments
    SELECT (SELECT coalesce(max(id) + 1, 0) FROM shipments) + range, random() FROM range(?)
"""

# Process 1 of a container ignores SIGTERM unless it has a handler.
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))

url = os.environ["PAILFS_URL"]
print(f"waiting for {url}", flush=True)
# An error ends the process. After its restart it is a standby, and fences no live writer.
with pailfs.open_writer(url, if_active="wait", mount_options=sys.argv[1:]) as writer:
    # The running batch then finishes, and the close lets a standby take over at once.
    received_signals: list[int] = []
    signal.signal(signal.SIGTERM, lambda signal_number, _: received_signals.append(signal_number))
    writer.execute(CREATE_TABLE)
    while not received_signals:
        writer.execute(INSERT_BATCH, [BATCH_ROW_COUNT])
        print(f"committed version {writer.version}", flush=True)
        time.sleep(BATCH_INTERVAL_SECONDS)
