#!/usr/bin/env python3
"""An index rebuild from a whole log must not change the state, and the tablet must be ready afterwards, also offline.

Two writes fail because fdatasync returns EIO, and the tablet does not show them. The client repeats one with another value.
After a clean restart, one flipped bit in the index causes a rebuild. TEST_CONTROL=1 omits the two failed writes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEYS = ["order/retried", "order/kept"]


def read_versions(node, key):
    status, content, _ = node.send("GET", f"/v1/versions/{key}")
    if status != 200:
        return f"HTTP {status}"
    records = [json.loads(line) for line in content.splitlines()]
    return [record.get("value", "<deleted>") for record in records[0].get("versions", records)]


def read_state(node):
    return {key: read_versions(node, key) for key in KEYS}


def damage_index(node, marker):
    """Flips one bit of marker in an index file of node, and returns whether there was one."""
    for entry in os.scandir(f"{node.data_directory}/index"):
        with open(entry.path, "r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                return True
    return False


require(shutil.which("strace"), "set-up: strace is not installed")
relay = start_relays(1, flags=["--snapshot-min-bytes", "-1"])[0]
link = Link(relay)
tablet = Node("tablet", peers=[link])
marker = os.urandom(2000)
relay.call("PUT", "/v1/kv/unrelated", marker)
relay.import_chain(generate_orders(120000, 1))
wait_for_convergence([relay, tablet], 120)
for key in KEYS:
    tablet.put(key, "assigned")
wait_for_convergence([relay, tablet])
time.sleep(6)
link.set_enabled(False)

if not os.environ.get("TEST_CONTROL"):
    for method, key, body in [("PUT", KEYS[0], b"canceled"), ("DELETE", KEYS[1], None)]:
        tablet.put("heartbeat", key)
        tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO", "-p", str(tablet.process.pid)], stderr=subprocess.PIPE, text=True)
        fleet._processes.append(tracer)
        require("attached" in tracer.stderr.readline(), "set-up: strace cannot attach to the tablet")
        status = tablet.send(method, f"/v1/kv/{key}", body)[0]
        tracer.terminate()
        tracer.communicate()
        require(status >= 500, f"set-up: {method} returned {status} during the fsync failure")
        wait_until(lambda: tablet.send("PUT", "/v1/kv/heartbeat", b"recovered")[0] == 200, 20, "set-up: writes succeed again")
tablet.put(KEYS[0], "completed")
link.set_enabled(True)
stop_node(tablet)
tablet.start()
wait_for_convergence([relay, tablet])
expected = read_state(tablet)
log_message("before the rebuild:", expected)
link.set_enabled(False)
stop_node(tablet)
require(damage_index(tablet, marker[1000:1032]), "set-up: the marker is in no index file")
tablet.start()
wait_until(lambda: tablet.send("GET", "/v1/kv/unrelated") and tablet.get_counter("index_rebuilds") > 0, 30, "set-up: the index is rebuilt", 0.5)

failures = []
if poll_until(lambda: tablet.get(KEYS[0])[0] == 200, 20) is None:
    failures.append(f"the offline tablet serves nothing 20 s after a rebuild from a whole log: {describe_node(tablet)}")
link.set_enabled(True)
wait_for_convergence([relay, tablet], 90)
failures += [f"without a new write, the live versions on {node.name} changed from {expected} to {actual}" for node in (tablet, relay) if (actual := read_state(node)) != expected]
finish_check(failures)
