#!/usr/bin/env python3
"""One bit of a tablet's photo flips on the only relay, which reports damaged_blocks and repairs the block over the tablet's slow link.
"dagkv status --until-current" on the tablet must not succeed before the relay has the value again, since the tablet is then wiped.
TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


class UploadLink(Link):
    """A Link that applies rate_bytes_per_s to the bytes from the dialling node."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


is_control = os.environ.get("TEST_CONTROL") == "1"
relay, = start_relays(1)
link = UploadLink(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
photo = os.urandom(900_000)
tablet.call("PUT", "/v1/kv/photo?wait=relay", photo)
link.set_enabled(False)
stop_node(relay)
relay.start()
if not is_control:
    require(damage_marker(relay, photo[450_000:450_032]) == 1, "set-up: the relay's log must have one copy of the photo")
    relay.call("POST", "/v1/verify")
    require(relay.get_status()["damaged_blocks"] > 0, "set-up: verify found no damage")

link.rate = 100_000
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
output = run_cli("status", "--until-current", "--timeout", "90s", "--data", tablet.data_directory)
damaged_count = relay.get_status()["damaged_blocks"]
log_message(describe_node(relay))
wipe_node(tablet)
link.set_enabled(False)
if poll_until(lambda: relay.send("GET", "/v1/kv/photo")[1] == photo, 30) is None:
    finish_check([f"--until-current printed {output.splitlines()[0]!r} while the relay had damaged_blocks={damaged_count}; "
                  f"after the wipe the relay answers {relay.send('GET', '/v1/kv/photo')[:2]!s:.200}"])
