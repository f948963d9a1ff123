#!/usr/bin/env python3
"""An audit that reads key histories must not stall the watches of a relay: a watch must report every write within 60 s of the last one.

A relay has 20,000 orders with 20 versions each. 32 clients, of the 256 that docs/api.md allows, read histories of random orders, while 5,000 other keys are
written at the peak rate of 250 a second. TEST_CONTROL=1 lets those clients read the live versions instead.
Observed: every watch event queues behind the histories for one of 2 shared slots, so the watch gets a few events a second.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

AUDIT_PATH = "/v1/versions/" if os.environ.get("TEST_CONTROL") else "/v1/history/"
CLIENT_COUNT, KEY_COUNT, WRITE_COUNT, TIMEOUT_S = 32, 20000, 5000, 60
relay, = start_relays(1, flags=["--mdns=false"])
relay.import_chain(generate_orders(20 * KEY_COUNT, 1, KEY_COUNT))
keys = [order["key"] for order in generate_orders(KEY_COUNT, 1)]
watch_response = relay.open_response("GET", "/v1/watch?prefix=live/")
reported_keys, stop_event = set(), threading.Event()


def read_events():
    with contextlib.suppress(OSError, http.client.HTTPException):
        for line in watch_response:
            if line.startswith(b"data:"):
                reported_keys.add(json.loads(line[5:])["key"])


def audit_keys():
    while not stop_event.wait(0.02):
        relay.send("GET", AUDIT_PATH + random.choice(keys))


auditors = [threading.Thread(target=audit_keys, daemon=True) for _ in range(CLIENT_COUNT)]
for thread in [threading.Thread(target=read_events, daemon=True), *auditors]:
    thread.start()
start_time = time.monotonic()
for first_index in range(0, WRITE_COUNT, 10):
    relay.import_chain({"key": f"live/{index}", "value": "done"} for index in range(first_index, first_index + 10))
    time.sleep(max(0, start_time + first_index / 250 - time.monotonic()))
delay_s = poll_until(lambda: len(reported_keys) == WRITE_COUNT, TIMEOUT_S)
reported_count = len(reported_keys)
stop_event.set()
for thread in auditors:
    thread.join()
log_message(f"{reported_count} of {WRITE_COUNT} events; delay after the last write: {delay_s} s")
finish_check([f"the watch reported {reported_count} of {WRITE_COUNT} writes within {TIMEOUT_S} s of the last one"] if delay_s is None else [])
