#!/usr/bin/env python3
"""A mirror reads the change feed in pages, as docs/changes.md says. One order has two concurrent patches, and another a patch that has lost to a put.
Both are patched again after the relay's last backup. The mirror has read exactly the blocks of that backup when the relay loses its disk and is restored,
which loses the last patches. The mirror's cursor must get 410, or the mirror must end with the store's values.

TEST_CONTROL=1 omits the last patches.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document, set_sync_mode

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
MERGED_KEY, CONFLICTING_KEY = KEYS = "orders/1", "orders/2"


def update_mirror(node: Node, mirror: dict[str, dict], cursor: str, limit: int = 0) -> str:
    status, content, _ = node.send("GET", f"/v1/changes?gaps=true&limit={limit}&since={cursor}")
    if status == 410 and cursor:
        mirror.clear()
        return update_mirror(node, mirror, "", limit)
    require(status == 200, f"set-up: the feed returned {status}")
    lines = [json.loads(text) for text in content.splitlines()]
    for line in lines:
        if line.get("reset"):
            mirror.clear()
        for operation in line.get("operations", []):
            if operation["version"] >= mirror.get(operation["key"], operation)["version"]:
                mirror[operation["key"]] = operation
    return lines[-1]["cursor"]


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
for key in KEYS:
    relay.put(key, '{"status":"open"}')
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
for key in KEYS:
    patch_document(tablet, key, {"status": "completed"})
time.sleep(0.05)
patch_document(relay, MERGED_KEY, {"priority": "urgent"})
relay.put(CONFLICTING_KEY, '{"status":"assigned"}')
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
set_sync_mode([tablet], "off")
run_cli("backup", "--data", relay.data_directory, f"{WORK_DIRECTORY}/backup.tar")
for key in () if IS_CONTROL else KEYS:
    patch_document(relay, key, {"note": "lost with the disk"})

mirror = {}
cursor = update_mirror(relay, mirror, "", limit=6)
relay.kill()
shutil.rmtree(relay.data_directory)
run_cli("restore", f"{WORK_DIRECTORY}/backup.tar", "--data", relay.data_directory)
relay.start()
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
update_mirror(relay, mirror, cursor)
observed, expected = [mirror[key]["value"] for key in KEYS], [relay.get(key)[1] for key in KEYS]
finish_check([] if observed == expected else [f"the cursor is accepted, and the mirror keeps {' '.join(observed)}, expected the store's {' '.join(expected)}"])
