#!/usr/bin/env python3
"""Disk reads that fail with EIO for 2 s, and then succeed again, must not cost an offline tablet any acknowledged write.

No byte on the disk changes. strace injects the errors while a client reads keys. TEST_CONTROL=1 attaches strace without the injection.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

ERROR_DURATION_S, WRITE_COUNT = float(os.environ.get("ERROR_DURATION_S", 2)), 200


def list_lost_keys(node):
    return [key for key, value in written.items() if node.get(key) != (200, value)]


require(shutil.which("strace"), "set-up: strace is not installed")
relay = start_relays(1, flags=["--snapshot-min-bytes", "-1"])[0]
link = Link(relay)
tablet = Node("tablet", peers=[link])
orders = list(generate_orders(120000, 1))
relay.import_chain(orders)
wait_for_convergence([relay, tablet], 120)
link.set_enabled(False)
written = {f"report/{index:03d}": make_random_text(200) for index in range(WRITE_COUNT)}
for key, value in written.items():
    tablet.put(key, value)
time.sleep(5)

injection = [] if os.environ.get("TEST_CONTROL") else ["-e", "inject=pread64:error=EIO"]
tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", "trace=pread64", *injection, "-p", str(tablet.process.pid)], stderr=subprocess.PIPE, text=True)
fleet._processes.append(tracer)
require("attached" in tracer.stderr.readline(), "set-up: strace cannot attach to the tablet")
deadline, statuses = time.monotonic() + ERROR_DURATION_S, []
while time.monotonic() < deadline:
    statuses.append(tablet.get(random.choice(orders[:50000])["key"])[0])
    time.sleep(0.2)
tracer.terminate()
tracer.communicate()
log_message("statuses of the reads:", statuses)
time.sleep(5)
log_message(describe_node(tablet))

link.set_enabled(True)
poll_until(lambda: has_converged([relay, tablet]), 90)
log_message(describe_node(tablet))
finish_check([f"{node.name} lacks {len(lost_keys)} of the {WRITE_COUNT} acknowledged writes, and its health is {node.get_status()['health']['code']!r}"
              for node in (tablet, relay) if (lost_keys := list_lost_keys(node))])
