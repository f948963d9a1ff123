#!/usr/bin/env python3
"""A revert of a runaway device must end in a time comparable to one pass over the history, and must not block a shutdown.

A tablet overwrites 2,000 orders 200 times each. The change feed reads those 402,000 blocks in about 1.5 s, and docs/changes.md gives 1.7 to 6.5 s
for a revert over 2 million. Expected: the revert ends within 60 s and restores every order. If it does not end, the script interrupts it, and
expects the relay to exit within 30 s of SIGTERM. TEST_CONTROL=1 lets the relay make all of those writes except the last one of each order.
Observed: no output in 60 s; the relay keeps working after the interrupt, and after SIGTERM it closes its ports and keeps running with the directory locked.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY_COUNT, WRITE_COUNT, REVERT_TIMEOUT_S, SHUTDOWN_TIMEOUT_S = 2000, 400000, 60, 30
tablet_write_count = KEY_COUNT if os.environ.get("TEST_CONTROL") else WRITE_COUNT
flags = ["--mdns=false"]
relay, = start_relays(1, flags=flags)
tablet = Node("runaway", peers=[relay], flags=flags)


def scan_values():
    return {record["key"]: record["value"] for record in map(json.loads, relay.send("GET", "/v1/kv")[1].splitlines())}


wait_for_convergence([relay, tablet])
orders = generate_orders(KEY_COUNT + WRITE_COUNT, 1, KEY_COUNT)
relay.import_chain(itertools.islice(orders, KEY_COUNT + WRITE_COUNT - tablet_write_count))
wait_for_convergence([relay, tablet])
expected_values = scan_values()
tablet.import_chain(orders)
wait_for_convergence([relay, tablet])
stop_node(tablet)

start_time = time.monotonic()
revert = subprocess.Popen([BINARY, "revert", "--data", relay.data_directory, "--author", "runaway", "--since", "1h"], env=ENVIRONMENT, stdout=subprocess.DEVNULL)
fleet._processes.append(revert)
has_ended = poll_until(lambda: revert.poll() is not None, REVERT_TIMEOUT_S) is not None
restored_count = len(scan_values().items() & expected_values.items())
log_message(f"{restored_count} of {KEY_COUNT} keys are restored after {time.monotonic() - start_time:.1f} s")
if has_ended:
    finish_check([] if restored_count == KEY_COUNT else [f"the revert exited with {revert.returncode} and restored {restored_count} of {KEY_COUNT} keys"])
failures = [f"the revert did not end in {REVERT_TIMEOUT_S} s, and restored {restored_count} of {KEY_COUNT} keys"]
revert.send_signal(signal.SIGINT)
revert.wait()
relay.process.terminate()
if poll_until(lambda: relay.process.poll() is not None, SHUTDOWN_TIMEOUT_S) is None:
    failures.append(f"after the revert was interrupted, the relay did not exit within {SHUTDOWN_TIMEOUT_S} s of SIGTERM")
finish_check(failures)
