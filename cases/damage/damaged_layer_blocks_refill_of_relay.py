#!/usr/bin/env python3
"""A tablet has joined by layers and has an offline write. One bit flips in its layer file, and the only relay is replaced by an empty one.
The tablet has the last copy of every value, and the damage has destroyed one page of them.

Expected: within 90 s the relay serves the offline write and the intact values, and a node reports lost_writes
(guarantees.md, "Storage faults"). TEST_CONTROL=1 flips no bit.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT, MAX_PAGE_KEYS = os.environ.get("TEST_CONTROL") == "1", 5000, 256


def count_values(node) -> int:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return len(content.splitlines()) if status == 200 else 0


relay, = start_relays(1)
relay.import_chain(generate_orders(6 * KEY_COUNT, 1, KEY_COUNT))
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(list_store_files(tablet, "layers"), "set-up: the tablet has no layer file")
wipe_node(relay)
tablet.put("report/1", "done")
stop_node(tablet)
if not IS_CONTROL:
    with open(max(list_store_files(tablet, "layers"), key=os.path.getsize), "r+b") as file:
        offset = os.fstat(file.fileno()).st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
relay.start()
tablet.start()

is_refilled = poll_until(lambda: relay.get("report/1") == (200, "done") and count_values(relay) >= KEY_COUNT - MAX_PAGE_KEYS, 90, 1) is not None
failures = [] if is_refilled else [f"the relay has {count_values(relay)} of {KEY_COUNT} values, and the offline write gives {relay.get('report/1')}"]
if is_refilled and count_values(relay) < KEY_COUNT and poll_until(lambda: any(node.get_status()["health"]["code"] == "lost_writes" for node in (relay, tablet)), 20) is None:
    failures.append("no node reports lost_writes")
log_message(describe_node(relay))
log_message(describe_node(tablet), "backup status:", tablet.send("GET", "/v1/backup")[0])
finish_check(failures)
