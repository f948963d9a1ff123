#!/usr/bin/env python3
"""A replaced relay must not serve without its own writes while a connected tablet has them behind an unreadable block, and can send its state.

Another tablet's writes make up the block count. TEST_CONTROL=1 leaves every block readable.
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
holder_link, other_link = Link(relay), Link(relay)
holder, other = Node("holder", peers=[holder_link]), Node("other", peers=[other_link])
relay.put("order/1", "open")
wait_for_convergence([relay, holder, other])
other_link.set_enabled(False)
other.import_chain(generate_orders(20, 1))
cid = relay.call("PUT", "/v1/kv/note/1?wait=relay", b"leak")["block"]
relay.call("PUT", "/v1/kv/order/1?wait=relay", b"done")
time.sleep(3)
wipe_node(relay)
if not IS_CONTROL:
    holder.set_faults(withhold=[cid], mode="lost")
other_link.set_enabled(True)
relay.start()
elapsed_s = poll_until(lambda: relay.get("order/1")[0] == 200, 100, 0.05)
value = relay.get("order/1")[1]
log_message(f"ready after {elapsed_s} s;", describe_node(relay))
require(value is not None, "set-up: the relay is not ready")
log_message("'done' after a further", poll_until(lambda: relay.get("order/1")[1] == "done", 60), "s")
finish_check([] if value == "done" else [f"the relay had acknowledged 'done', and returns {value!r} while the connected holder has that write"])
