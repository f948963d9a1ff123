#!/usr/bin/env python3
"""A wiped tablet must not read backwards while the relay is about to take the state of a tablet that has its earlier writes and cannot read one of their blocks.

TEST_CONTROL=1 leaves every block readable.
"""
from collections.abc import Callable
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def wait_for_set_up(predicate: Callable[[], bool], description: str) -> None:
    require(poll_until(predicate, 60, 0.02) is not None, f"set-up: timeout: {description}")


relay, = start_relays(1)
holder_link, relay_link = Link(relay), Link(relay)
holder = Node("holder", peers=[holder_link])
site_link = Link(holder)
writer = Node("writer", peers=[relay_link, site_link])
relay.put("order/1", "open")
wait_for_convergence([relay, holder, writer])
time.sleep(5)
for link in (holder_link, relay_link):
    link.set_enabled(False)
cid = writer.put("note/1", "leak")["block"]
writer.put("order/1", "done")
wait_for_set_up(lambda: holder.get("order/1")[1] == "done", "the copy on holder")
time.sleep(3)
wipe_node(writer)
if not IS_CONTROL:
    holder.set_faults(withhold=[cid], mode="lost")
site_link.set_enabled(False)
for link in (holder_link, relay_link):
    link.set_enabled(True)
wait_for_set_up(lambda: any(peer["connected"] and peer["name"] == "holder" for peer in relay.get_status()["peers"]), "the connection of holder")
time.sleep(1)
writer.start()
elapsed_s = poll_until(lambda: writer.get("order/1")[0] == 200, 100, 0.05)
value = writer.get("order/1")[1]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(relay))
require(value is not None, "set-up: writer is not ready")
log_message("'done' after a further", poll_until(lambda: writer.get("order/1")[1] == "done", 60), "s")
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r} while the relay has that write staged"])
