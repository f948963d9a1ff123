#!/usr/bin/env python3
"""A technician and the office edit the same 200 reports of 10 kB while the tablet is offline. The tablet then catches up by layers, and must
request those reports whole, since its own writes have superseded the bases. That takes 1.1 MB. Its link has 60 kB/s, and is down for 7 s after each 8 s.

Expected: each connection leaves durable progress, so the tablet converges within 7 connections, which carry three times those bytes.
TEST_CONTROL=1 turns the tablet's layers off, on the same link.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import set_sync_mode
from faults import *

IS_CONTROL, REPORT_COUNT, WRITES_PER_CUT = os.environ.get("TEST_CONTROL") == "1", 200, 4200
LINK_BYTES_PER_S, ONLINE_S, OFFLINE_S, CONNECTION_COUNT = 60_000, 8, 7, 7
SIGNATURES = {f"report/{number:03d}": os.urandom(5000).hex() for number in range(REPORT_COUNT)}


def write_reports(node, status: str) -> None:
    node.import_chain({"key": key, "value": json.dumps({"signature": signature, "status": status})} for key, signature in SIGNATURES.items())


def write_cut() -> None:
    relay.import_chain({"key": f"position/{index % 100}", "value": os.urandom(40).hex()} for index in range(WRITES_PER_CUT))
    wait_for_layers(relay)


relay, = start_relays(1)
write_reports(relay, "open")
write_cut()
link = Link(relay)
tablet = Node("tablet", peers=[link], flags=["--snapshot-min-bytes", "-1"] if IS_CONTROL else [])
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
write_reports(tablet, "done")
write_reports(relay, "reassigned")
write_cut()
write_cut()

link.rate, link.byte_count, offer_count = LINK_BYTES_PER_S, 0, read_log(tablet).count("downloading layers")
set_sync_mode([tablet], "full")
for connection_number in range(1, CONNECTION_COUNT + 1):
    link.set_enabled(True)
    tablet.call("POST", "/v1/network-changed")
    is_converged = poll_until(lambda: has_converged([relay, tablet]), ONLINE_S) is not None
    log_message(f"connection {connection_number}: {link.byte_count} bytes in total;", describe_node(tablet))
    require(IS_CONTROL or read_log(tablet).count("downloading layers") > offer_count, "set-up: the relay has offered no layers")
    if is_converged:
        break
    link.set_enabled(False)
    time.sleep(OFFLINE_S)
finish_check([] if is_converged else [f"the tablet has not converged after {CONNECTION_COUNT} connections and {link.byte_count} bytes"])
