#!/usr/bin/env python3
"""At a site without a relay, a tablet that joined by snapshot has a ?wait=relay request open. It finds one flipped bit in its index, and rebuilds it
with the state of a second tablet. Once the relay is back and has the write, the request must end within 20 s of convergence.
Default settings. TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob
UNRELATED_VALUE = os.urandom(4096)


def flip_bit_of_unrelated_value():
    for path in glob.glob(f"{tablet.data_directory}/index/*"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(UNRELATED_VALUE[2000:2016])) >= 0:
                return os.pwrite(file.fileno(), bytes([UNRELATED_VALUE[2000] ^ 1]), offset)
    sys.exit("set-up: no index file of the tablet contains the unrelated value")


def write_and_wait():
    with contextlib.suppress(OSError, http.client.HTTPException):
        tablet.send("PUT", "/v1/kv/order?wait=relay", b"done")


relay, = start_relays(1)
relay.call("PUT", "/v1/kv/archive/photo", UNRELATED_VALUE)
write_overwrites(relay, 24 << 20)
link = Link(relay)
second = Node("second", peers=[link])
wait_for_convergence([relay, second])
tablet = Node("tablet", peers=[link, second])
wait_for_convergence([relay, second, tablet])
link.set_enabled(False)
stop_node(tablet)
if not os.environ.get("TEST_CONTROL"):
    flip_bit_of_unrelated_value()
tablet.start()
request = threading.Thread(target=write_and_wait, daemon=True)
request.start()
wait_until(lambda: second.get("order")[0] == 200, 30, "set-up: the write's arrival on the second tablet")
if tablet.send("GET", "/v1/kv/archive/photo")[0] != 200:
    poll_until(lambda: tablet.get_counter("snapshots_installed") > 0, 12)
link.set_enabled(True)
wait_for_convergence([relay, second, tablet])
require(relay.get("order")[1] == "done", "set-up: the relay lacks the write")
request.join(20)
log_message(describe_node(tablet))
finish_check(["?wait=relay is still open 20 s after convergence, although the relay has the write"] if request.is_alive() else [])
