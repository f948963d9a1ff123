#!/usr/bin/env python3
"""One bit flips in the padding of the saved revocations, and the relay restarts with free space. It later receives a revocation on a full disk.
After a kill it must refuse the revoked tablet. TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def fill_disk():
    with open(filler_path, "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(1 << 20))


central_relay, = start_relays(1)
mount_point = mount_tmpfs("depot-disk", 200)
filler_path = f"{mount_point}/filler"
depot_relay = Node("depot", "relay", peers=[central_relay], data_directory=f"{mount_point}/data")
tablet = Node("tablet", peers=[depot_relay])
wait_for_convergence([central_relay, depot_relay, tablet])
stop_node(tablet)
stop_node(depot_relay)
if not IS_CONTROL:
    with open(list_revocation_paths(depot_relay)[0], "r+b") as reserve:
        reserve.seek(-100, os.SEEK_END)
        reserve.write(b"\x0b")
depot_relay.start()
fill_disk()
wait_until(lambda: depot_relay.get_status()["health"]["code"] == "storage_error", 60, "set-up: the depot relay reports the full disk")
has_stopped = threading.Event()


def keep_disk_full():
    while not has_stopped.wait(0.001):
        fill_disk()


(filler_thread := threading.Thread(target=keep_disk_full, daemon=True)).start()
time.sleep(3)  # The node frees some space.
wait_until(lambda: depot_relay.get_status()["peers"] and central_relay.get_status()["peers"], 30, "set-up: the relays have a peer")
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--api", f"127.0.0.1:{central_relay.api_port}")
wait_until(lambda: depot_relay.call("GET", "/v1/revocations")["revocations"], 30, "set-up: the depot relay has the revocation")
depot_relay.kill()
stop_node(central_relay)
has_stopped.set()
filler_thread.join()

os.remove(filler_path)
depot_relay.start()
depot_relay.put("order", "confidential")
tablet.start()
wait_until(lambda: tablet.get_status()["health"]["code"] == "revoked" or tablet.get("order")[0] == 200, 30, "set-up: the tablet reaches the depot relay")
finish_check(["the revoked tablet reads a value that was written after its revocation"] if tablet.get("order")[0] == 200 else [])
