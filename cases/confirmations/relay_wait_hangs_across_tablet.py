#!/usr/bin/env python3
"""On a relay, wait=relay ends once another relay has saved the write, directly or through tablets. Here the link between two relays is down,
and a tablet that reaches both carries their writes. A wait on either relay must end soon after the other one has the write.
TEST_CONTROL=1 leaves the link up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from concurrent.futures import ThreadPoolExecutor

WAIT_TIMEOUT_S = 100
first_relay, = start_relays(1)
link = Link(first_relay)
second_relay = Node("relay-1", "relay", peers=[link])
tablet = Node("tablet", peers=[first_relay, second_relay])
wait_for_convergence([first_relay, second_relay, tablet])
if os.environ.get("TEST_CONTROL") != "1":
    link.set_enabled(False)
    time.sleep(20)


def check_relay_wait(writer, other):
    with ThreadPoolExecutor() as executor:
        request = executor.submit(writer.send, "PUT", f"/v1/kv/{writer.name}?wait=relay&timeout={WAIT_TIMEOUT_S}", b"signed")
        copy_time_s = poll_until(lambda: other.get(writer.name)[0] == 200, 40)
        require(copy_time_s is not None, f"set-up: {other.name} did not get the write of {writer.name}")
        status = request.result()[0]
    log_message(f"{writer.name}: status {status}; {other.name} had the write after {copy_time_s:.1f} s")
    return [] if status == 200 else [f"{writer.name} answered {status} after {WAIT_TIMEOUT_S} s, although {other.name} had the write after {copy_time_s:.1f} s"]


with ThreadPoolExecutor() as executor:
    failures = sum(executor.map(check_relay_wait, [first_relay, second_relay], [second_relay, first_relay]), [])
finish_check(failures)
