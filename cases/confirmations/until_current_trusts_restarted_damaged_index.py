#!/usr/bin/env python3
"""One bit flips in the index of the only relay, which has pruned and reports storage_error. The operator restarts the relay, and a tablet connects.
"dagkv status --until-current" on the tablet must not succeed before the relay has the values again, since the tablet is then wiped.
TEST_CONTROL=1 does not restart the relay."""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


class UploadLink(Link):
    """A Link that applies rate_bytes_per_s to the bytes from the dialling node."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def flip_bit_in_index(node, marker):
    """Returns the count of the index files in which it has damaged marker."""
    damaged_count = 0
    for path in glob.glob(f"{node.data_directory}/index/*"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                damaged_count += 1
    return damaged_count


relay, = start_relays(1, flags=["--retention-age", "2s"])
link = UploadLink(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
photo = os.urandom(900_000)
tablet.call("PUT", "/v1/kv/photo?wait=relay", photo)
tablet.call("PUT", "/v1/kv/order?wait=relay", b"done")
wait_until(lambda: relay.get_status()["pruned_blocks"] == 3, 60, "set-up: the relay prunes")
link.set_enabled(False)
stop_node(relay)
relay.flags = []
require(flip_bit_in_index(relay, photo[450_000:450_032]) > 0, "set-up: the photo is in no index file")
relay.start()
require(relay.send("GET", "/v1/kv/photo")[0] == 500, "set-up: the photo is not damaged")
wait_until(lambda: relay.get_status()["health"]["code"] == "storage_error", 10, "set-up: the relay reports the damage")
if os.environ.get("TEST_CONTROL") != "1":
    stop_node(relay)
    relay.start()

link.rate = 100_000
link.set_enabled(True)
tablet.call("POST", "/v1/network-changed")
output = run_cli("status", "--until-current", "--timeout", "90s", "--data", tablet.data_directory)
health = relay.get_status()["health"]["code"]
wipe_node(tablet)
link.set_enabled(False)
if poll_until(lambda: relay.send("GET", "/v1/kv/photo")[1] == photo, 30) is None:
    log_message(describe_node(relay))
    finish_check([f"--until-current printed {output.splitlines()[0]!r} while the relay's health was {health}; after the wipe the relay answers "
                  f"{relay.send('GET', '/v1/kv/photo')[0]} for the photo and {relay.get('order')[0]} for the intact order"])
