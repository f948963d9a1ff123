#!/usr/bin/env python3
"""A tablet of the fourth release uploads the reference of a photo, and goes offline before the content has arrived. The office copies the reference
into the order. Both relays are then upgraded, while the tablet stays away.

Expected: each relay's backup succeeds, at the latest after the command that its error names, and also after a restart. The order is unchanged,
and the photo reaches the backups if the tablet does return.
TEST_CONTROL=1 lets the tablet finish its upload first.
"""
import os, re, sys, tarfile
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from uploads import Uplink

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
RELEASED_BINARY, BACKUP_PATH = build_release("2bb644c"), f"{WORK_DIRECTORY}/nightly.tar"
PHOTO, PHOTO_KEY = os.urandom(4_000_000), "orders/1/fan.jpg"


def run_backup(relay: Node) -> str:
    """Returns the error output, or "" after a success."""
    result = subprocess.run([BINARY, "backup", "--data", relay.data_directory, BACKUP_PATH], env=ENVIRONMENT, capture_output=True, text=True)
    return result.stderr.strip() if result.returncode else ""


def restart_node(node: Node) -> None:
    node.kill()
    node.binary = BINARY
    node.start()


def has_archived_photo(relay: Node) -> bool:
    require(not (error := run_backup(relay)), f"the backup of {relay.name} has failed after the tablet's return: {error}")
    with tarfile.open(BACKUP_PATH) as archive:
        return any(name.endswith(f"-{len(PHOTO)}") for name in archive.getnames())


set_up(RELEASED_BINARY)
relays = [Node("relay-0", "relay", initialize=True, binary=RELEASED_BINARY)]
relays.append(Node("relay-1", "relay", peers=relays, binary=RELEASED_BINARY))
relays[0].call("PUT", "/v1/attachments/orders/0/fan.jpg", os.urandom(1000))
uplink = Uplink(relays[0], None if IS_CONTROL else 20_000)
tablet = Node("van-1", peers=[uplink], binary=RELEASED_BINARY)
wait_for_convergence([*relays, tablet])
tablet.call("PUT", f"/v1/attachments/{PHOTO_KEY}" + "?wait=relay" * IS_CONTROL, PHOTO)
wait_until(lambda: relays[0].get(PHOTO_KEY)[0] == 200, 30, "set-up: the upload of the reference")
tablet.kill()
order = f'{{"status":"done","photo":{relays[0].get(PHOTO_KEY)[1]}}}'
relays[0].put("orders/1", order)
wait_for_convergence(relays)
require(IS_CONTROL or not any(glob.glob(f"{relay.data_directory}/*/*-{len(PHOTO)}") for relay in relays), "set-up: a relay has the photo")
for relay in relays:
    restart_node(relay)
wait_for_convergence(relays)

for relay in relays:
    if error := run_backup(relay):
        log_message(error)
        require(command := re.search(r'"dagkv ([^"]+)"', error), f"the backup of {relay.name} fails, and its error names no command: {error}")
        log_message(run_cli(*command[1].split(), "--data", relay.data_directory))
    restart_node(relay)
    wait_for_convergence(relays)
    require(not (error := run_backup(relay)), f"the backup of {relay.name} still fails: {error}")
    require(relay.get("orders/1") == (200, order), f"{relay.name} has the order {relay.get('orders/1')}, expected {order}")

uplink.rate = None
tablet.start()
for relay in relays:
    wait_until(lambda: has_archived_photo(relay), 60, f"the photo in the backup of {relay.name}", 0.5)
