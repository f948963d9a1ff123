#!/usr/bin/env python3
"""At a site without a relay, the tablet `carrier` takes the state of the tablet `writer`, with its offline edits, and writes an invoice that depends
on them. `writer` is switched off. One bit of carrier's index then flips, in an unrelated key, and carrier returns to a relay that has merged more
blocks than it, but not those edits. carrier may refuse reads, but it must not return a value older than before, and no node may show
the invoice without the edits. Default settings. TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob
ORDER_KEYS, UNRELATED_VALUE = [f"order/{index}" for index in range(20)], os.urandom(4096)


def flip_bit_of_unrelated_value():
    for path in glob.glob(f"{carrier.data_directory}/index/*"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(UNRELATED_VALUE[2000:2016])) >= 0:
                return os.pwrite(file.fileno(), bytes([UNRELATED_VALUE[2000] ^ 1]), offset)
    sys.exit("set-up: no index file of carrier contains the unrelated value")


relay, = start_relays(1)
carrier_link, writer_link = Link(relay), Link(relay)
carrier = Node("carrier", peers=[carrier_link])
site_link = Link(carrier)
site_link.set_enabled(False)
for key in ORDER_KEYS:
    relay.put(key, "open")
wait_for_convergence([relay, carrier])
carrier_link.set_enabled(False)
relay.call("PUT", "/v1/kv/archive/photo", UNRELATED_VALUE)
write_overwrites(relay, 24 << 20)
writer = Node("writer", peers=[writer_link, site_link])
wait_for_convergence([relay, writer])
writer_link.set_enabled(False)
for key in ORDER_KEYS:
    writer.put(key, "done")
site_link.set_enabled(True)
wait_for_convergence([writer, carrier])
require(all(carrier.get(key)[1] == "done" for key in ORDER_KEYS), "set-up: carrier lacks the offline edits")
stop_node(writer)
invoice = carrier.put("invoice", "all orders are done")
for index in range(50):
    relay.put(f"other/{index}", "1")
stop_node(carrier)
if not os.environ.get("TEST_CONTROL"):
    flip_bit_of_unrelated_value()
carrier.start()
log_message("read of the unrelated key:", carrier.send("GET", "/v1/kv/archive/photo")[0], "| read of an order:", carrier.get(ORDER_KEYS[0]))
carrier_link.set_enabled(True)
failures, deadline = {}, time.monotonic() + 30
while time.monotonic() < deadline:
    if stale_count := sum(carrier.get(key)[1] == "open" for key in ORDER_KEYS):
        failures["monotonic reads"] = f"carrier returned 'open' for {stale_count} of {len(ORDER_KEYS)} orders after it had returned 'done', expected 'done' or an error"
    for node in (carrier, relay):
        if node.get("invoice")[0] == 200 and node.get(ORDER_KEYS[0])[1] == "open":
            failures[node.name] = f"{node.name} shows the invoice without the edits that its writer had read"
    time.sleep(0.25)
log_message(describe_node(carrier))
log_message(describe_node(relay))
finish_check(list(failures.values()))
