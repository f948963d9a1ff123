#!/usr/bin/env python3
"""Attachments that do not fit on a tablet or a relay are refused or wait, other writes go on, and all arrive once there is room."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *
from faults import mount_tmpfs

set_up()
relay_disk, tablet_disk = mount_tmpfs("relay-disk", 64), mount_tmpfs("tablet-disk", 128)
relay = Node("relay", "relay", initialize=True, data_directory=f"{relay_disk}/data")
tablet = Node("tablet", peers=[relay], data_directory=f"{tablet_disk}/data")
wait_for_convergence([relay, tablet])
digests = {}
for number in range(100):
    content = os.urandom(4_000_000)
    status, body, _ = tablet.send("PUT", f"/v1/attachments/photos/{number}", content)
    if status != 200:
        break
    digests[f"photos/{number}"] = hashlib.sha256(content).digest()
require(status == 507 and json.loads(body)["error"].get("disk_full"), f"the last attachment got {status}: {body[:200]}")
require(tablet.get(f"photos/{number}")[0] == 404, "the refused attachment has a key")
wait_until(lambda: relay.get_status()["attachments_refused"], 60, "the relay reports its lack of room")
require(relay.get_status()["health"]["severity"] == "warning", f"the relay has the health {relay.get_status()['health']}")
require(tablet.get_status()["unreplicated_attachment_bytes"] > 0, "the tablet has no unreplicated attachment")
for number in range(20):
    tablet.call("PUT", f"/v1/kv/orders/{number}?wait=relay&timeout=30s", b"x" * 10_000)

subprocess.run(["mount", "-o", "remount,size=512m", relay_disk], check=True)
tablet.call("GET", "/v1/until-current?timeout=90s")
tablet.kill()
for key, digest in digests.items():
    status, content, _ = relay.send("GET", f"/v1/attachments/{key}")
    require(status == 200 and hashlib.sha256(content).digest() == digest, f"the relay answers {status} for {key}")
print(f"{len(digests)} attachments")
