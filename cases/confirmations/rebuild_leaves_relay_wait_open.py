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
responses = []


def flip_bit_of_unrelated_value():
    for path in glob.glob(f"{tablet.data_directory}/index/*"):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            if (offset := file.read().find(UNRELATED_VALUE[2000:2016])) >= 0:
                return os.pwrite(file.fileno(), bytes([UNRELATED_VALUE[2000] ^ 1]), offset)
    sys.exit("set-up: no index file of the tablet contains the unrelated value")


def write_and_wait():
    try:
        responses.append(tablet.send("PUT", "/v1/kv/order?wait=relay", b"done")[:2])
    except (OSError, http.client.HTTPException) as error:
        responses.append((None, repr(error)))


relay, = start_relays(1)
relay.call("PUT", "/v1/kv/archive/photo", UNRELATED_VALUE)
write_overwrites(relay, 24 << 20)
link = Link(relay)
second = Node("second", peers=[link])
wait_for_convergence([relay, second])
tablet = Node("tablet", peers=[link, second])
wait_for_convergence([relay, second, tablet])
link.set_enabled(False)
request = threading.Thread(target=write_and_wait, daemon=True)
request.start()
has_arrived = poll_until(lambda: responses or second.get("order")[0] == 200, 30, 0.05) is not None
require(not responses, f"set-up: the write has ended with {responses} while the relay is unreachable")
if not has_arrived:
    sys.exit(f"the write has not reached the second tablet in 30 s; {describe_node(tablet)}; {describe_node(second)}")
if not os.environ.get("TEST_CONTROL"):
    # An earlier flip would race with the write: a tablet that has found the damage refuses writes during its rebuild.
    snapshot_count = tablet.get_counter("snapshots_installed")
    flip_bit_of_unrelated_value()
    # Unlike a read, this bypasses the cache, which a background scan of the values may have filled.
    subprocess.run([BINARY, "verify", "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, timeout=60)
    wait_until(lambda: tablet.get_counter("index_rebuilds") > 0 and tablet.get_counter("snapshots_installed") > snapshot_count, 60, "set-up: the rebuild with the second tablet's state")
link.set_enabled(True)
wait_for_convergence([relay, second, tablet])
require(relay.get("order")[1] == "done", "set-up: the relay lacks the write")
request.join(20)
log_message(describe_node(tablet))
if request.is_alive():
    finish_check(["?wait=relay is still open 20 s after convergence, although the relay has the write"])
finish_check([] if responses[0][0] == 200 else [f"?wait=relay has ended with {responses[0]}, expected 200"])
