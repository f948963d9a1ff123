#!/usr/bin/env python3
"""All nodes have --retention-age 8s. The office removes a customer's phone number from an order, while an offline tablet patches the order's status.
The patches merge without a conflict, and no read of the document shows the number any more.

Expected: the number leaves every file within 1.25 times the age plus 10 minutes, or the node says why not: with erasure_overdue, or by listing the key as a conflict.
The script ends as soon as that holds, so it takes those 10 minutes only while the bug shows. In the control, the tablet is online."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


from documents import patch_document, set_sync_mode

RETENTION_AGE_S = 8
flags = ["--retention-age", f"{RETENTION_AGE_S}s"]
set_up()
relay = Node("relay", "relay", initialize=True, flags=flags)
tablet = Node("tablet", peers=[relay], flags=flags)
phone_number = base64.b32encode(os.urandom(15)).decode()
relay.put("orders/1", json.dumps({"phone": phone_number, "status": "open"}))
wait_for_convergence([relay, tablet])
if not IS_CONTROL:
    set_sync_mode([tablet], "off")
tablet.call("PATCH", "/v1/documents/orders/1" + ("?wait=relay" if IS_CONTROL else ""), b'{"status":"completed"}')
patch_document(relay, "orders/1", {"phone": None})
set_sync_mode([tablet], "full")
wait_for_convergence([relay, tablet])
require(json.loads(relay.get("orders/1")[1]) == {"status": "completed"}, "set-up: the patches have not merged")


def list_copies(node: Node) -> list[str]:
    copies = [path for path in ("/v1/versions/orders/1", "/v1/history/orders/1") if phone_number.encode() in node.send("GET", path)[1]]
    for path in glob.glob(f"{node.data_directory}/**", recursive=True):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            copies += [os.path.relpath(path, node.data_directory)] * (phone_number.encode() in file.read())
    return copies


def is_erased_or_reported(node: Node) -> bool:
    return not list_copies(node) or node.get_status()["erasure_overdue"] or bool(node.send("GET", "/v1/conflicts")[1])


limit_s = 1.25 * RETENTION_AGE_S + 600 + 10
if poll_until(lambda: is_erased_or_reported(relay) and is_erased_or_reported(tablet), limit_s, 2) is None:
    sys.exit(f"after {limit_s:.0f} s the removed member is in {list_copies(relay)} of the relay, with no conflict and no erasure_overdue; expected no copy")
print("the removed member is erased, or its delay is reported")
