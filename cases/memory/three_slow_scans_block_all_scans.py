#!/usr/bin/env python3
"""A tablet serves 12 scans at once, and old scans delay a new one by at most 5 s. Three clients each read an export at 128 kB/s, and the fleet
writes between their starts. A scan of one order must then answer within 60 s. TEST_CONTROL=1 has two such clients."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

READ_BYTES_PER_S, SCAN_TIMEOUT_S = 128000, 60
relay, = start_relays(1, flags=["--snapshot-min-bytes", "-1"])
tablet = Node("tablet", peers=[relay])
relay.put("orders/1042/status", "open")


def write_orders(order_count, seed):
    relay.import_chain(generate_orders(order_count, seed))
    log_message(f"the tablet caught up in {wait_for_convergence([relay, tablet]):.1f} s")


def read_slowly(response):
    with contextlib.suppress(OSError, http.client.HTTPException):
        while response.read(READ_BYTES_PER_S // 10):
            time.sleep(0.1)


def scan_order(statuses):
    with contextlib.suppress(OSError, http.client.HTTPException):
        statuses.append(tablet.send("GET", "/v1/kv?prefix=orders/1042/")[0])


write_orders(200000, 0)
readers = []
for seed in range(1, 4):
    if seed > 1 or os.environ.get("TEST_CONTROL") != "1":
        readers.append(threading.Thread(target=read_slowly, args=(tablet.open_response("GET", "/v1/kv"),), daemon=True))
        readers[-1].start()
    write_orders(150000, seed)

statuses, start_time = [], time.monotonic()
scan = threading.Thread(target=scan_order, args=(statuses,), daemon=True)
scan.start()
scan.join(SCAN_TIMEOUT_S)
log_message(f"statuses {statuses} after {time.monotonic() - start_time:.2f} s; {describe_node(tablet)}")
finish_check([] if statuses else [f"a scan of one key got no response within {SCAN_TIMEOUT_S} s, while {sum(reader.is_alive() for reader in readers)} other scans were open"])
