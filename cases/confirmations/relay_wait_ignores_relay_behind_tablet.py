#!/usr/bin/env python3
"""On a relay, wait=relay accepts a tablet's copy only if the fleet has no other relay. Here the second relay cannot reach the first, and has
joined through a tablet that is connected to both. The first relay has merged its writes. While the second relay is stopped, wait=relay on the
first must return 504. TEST_CONTROL=1 lets the relays connect directly once."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

first_relay, = start_relays(1)
tablet = Node("tablet", peers=[first_relay])
wait_for_convergence([first_relay, tablet])
link = Link(first_relay)
link.set_enabled(os.environ.get("TEST_CONTROL") == "1")
second_relay = Node("relay-1", "relay", peers=[link, tablet])
nodes = [first_relay, tablet, second_relay]
wait_for_convergence(nodes)
second_relay.put("from-second-relay", "1")
wait_for_convergence(nodes)
time.sleep(5)
link.set_enabled(False)
time.sleep(25)
log_message("fleet view of relay-0:", [json.loads(line)["name"] for line in first_relay.send("GET", "/v1/fleet")[1].splitlines()])
second_relay.kill()
status = first_relay.send("PUT", "/v1/kv/order?wait=relay&timeout=5s", b"signed")[0]
first_relay.kill(), tablet.kill()
second_relay.start()
wait_until(lambda: second_relay.get("from-second-relay")[0] == 200, 30, "set-up: relay-1 serves reads")
read_status = second_relay.get("order")[0]
finish_check([f"wait=relay on relay-0 returned {status} while relay-1 was stopped, expected 504; relay-1 returns {read_status} for the key"] if status != 504 else [])
