#!/usr/bin/env python3
"""A tablet must not discard its index while that has the only copy of a confirmed write, and the connected relay lacks the write.

At a site without a relay, the carrier takes the writer's state. The writer is then wiped.
One bit flips in the carrier's index, in the value of an unrelated key. TEST_CONTROL=1 flips no bit.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def flip_bit_in_index(node, marker):
    """Returns the count of the index tables in which it has damaged marker."""
    damaged_count = 0
    for path in glob.glob(f"{node.data_directory}/index/*.sst"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                damaged_count += 1
    return damaged_count


relay = start_relays(1)[0]
carrier_link, writer_link = Link(relay), Link(relay)
carrier = Node("carrier", peers=[carrier_link])
unrelated_value = make_random_text(2000)
relay.put("unrelated", unrelated_value)
write_overwrites(relay, 8 << 20)
wait_for_convergence([relay, carrier])
carrier_link.set_enabled(False)

write_overwrites(relay, 40 << 20)
writer = Node("writer", peers=[writer_link])
wait_for_convergence([relay, writer])
require(writer.get_counter("snapshots_installed") > 0, "set-up: the writer has not joined by snapshot")
writer_link.set_enabled(False)
writer.put("order", "completed")
stop_node(writer)
writer.peers = [carrier.port]
writer.start()
wait_for_convergence([writer, carrier])
require(carrier.get("order") == (200, "completed"), "set-up: the carrier lacks the write")
wipe_node(writer)
for index in range(10):
    relay.put(f"later/{index}", "x")

if not os.environ.get("TEST_CONTROL"):
    stop_node(carrier)
    require(flip_bit_in_index(carrier, unrelated_value[1000:1032].encode()) == 1, "set-up: the unrelated value is not in exactly one index table")
    carrier.start()
carrier.get("unrelated")
log_message("before the reconnect:", carrier.get("order"), describe_node(carrier))
carrier_link.set_enabled(True)
# The rebuild starts once the relay is connected, and refuses reads until it has ended.
rebuild_count = 0 if os.environ.get("TEST_CONTROL") else 1
poll_until(lambda: carrier.get_counter("index_rebuilds") >= rebuild_count and carrier.get_status()["state"] == "ready" and has_converged([relay, carrier]), 100)
log_message("after the reconnect:", carrier.get("order"), describe_node(carrier))
finish_check([f"{node.name} answers {node.get('order')} for the confirmed write, and its health is {node.get_status()['health']['code']!r}"
              for node in (carrier, relay) if node.get("order") != (200, "completed")])
