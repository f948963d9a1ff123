#!/usr/bin/env python3
"""A damaged tablet reissues a burst of writes of one key, in a fleet without an earlier release. Its app then overwrites five orders.
A revert from just before those new writes must restore all five. TEST_CONTROL=1 leaves out the damage."""
import concurrent.futures, datetime
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEYS = bool(os.environ.get("TEST_CONTROL")), [f"order/{index}" for index in range(5)]
relay, = start_relays(1)
link = Link(relay)
tablet = Node("tablet", peers=[link])
for key in KEYS:
    relay.put(key, "good")
wait_for_convergence([relay, tablet])
link.set_enabled(False)
lost_value = os.urandom(2000)
tablet.call("PUT", "/v1/kv/lost", lost_value)
for index in range(20):  # Some write follows its predecessor by exactly 1 ms.
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda value: tablet.put(f"meter/{index}", str(value)), range(20)))
tablet.put("meter", "199")
stop_node(tablet)
if not IS_CONTROL:
    damage_all_copies(tablet, lost_value[1000:1032])
link.set_enabled(True)
tablet.start()
require(poll_until(lambda: relay.get("meter")[1] == "199" and has_converged([relay, tablet]), 120) is not None, "set-up: the burst has not reached the relay")
require(IS_CONTROL or tablet.get_status()["reissued_blocks"] > 0, "set-up: the tablet has reissued nothing")
time.sleep(3)
since = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
time.sleep(1)
for key in KEYS:
    tablet.put(key, "bad")
wait_for_convergence([relay, tablet])
outcomes = [json.loads(line)["outcome"] for line in relay.send("POST", f"/v1/revert?author=tablet&since={since}")[1].splitlines()]
values = [relay.get(key)[1] for key in KEYS]
finish_check([] if set(values) == {"good"} else [f"the revert returned {outcomes}, and the orders are {values}, expected 'good'"])
