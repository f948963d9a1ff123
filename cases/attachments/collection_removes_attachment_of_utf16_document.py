#!/usr/bin/env python3
"""An order is put as UTF-16 with a byte order mark, as Windows PowerShell saves JSON. Its member "photo" is the only reference to an attachment.
The relay has --retention-age 4s in place of the default 30 days.

Expected: the node reads that value as a document, so the content of its member outlasts the collection. A refusal of the put also passes.
TEST_CONTROL=1 puts the order as UTF-8 with a byte order mark.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def write_attachment(node, key, content):
    """Returns the reference, as the text of a JSON string."""
    node.call("PUT", f"/v1/attachments/{key}", content)
    return json.loads(node.get(key)[1])


def has_attachment_file(node, reference):
    return bool(glob.glob(f"{node.data_directory}/**/{reference.split(':')[1]}", recursive=True))


relay, = start_relays(1, flags=["--retention-age", "4s"])
tablet, expected = Node("tablet", peers=[relay]), os.urandom(90000)
reference = write_attachment(relay, "uploads/1", expected)
if relay.send("PUT", "/v1/kv/orders/3", json.dumps({"status": "open", "photo": reference}).encode("utf-8-sig" if IS_CONTROL else "utf-16"))[0] == 400:
    print("the put was refused")
    sys.exit(0)
relay.delete("uploads/1")
wait_for_convergence([relay, tablet])

# The removal of a file that lost its reference later shows that a collection has run.
for _ in range(2):
    unreferenced = write_attachment(relay, "unreferenced", os.urandom(1000))
    relay.delete("unreferenced")
    require(poll_until(lambda: not has_attachment_file(relay, unreferenced), 60) is not None, "set-up: the relay collects no unreferenced file")

require(tablet.call("GET", "/v1/documents/orders/3")["photo"] == reference, "set-up: the document lacks the reference")
tablet.put("review", json.dumps(reference))
status, content, _ = tablet.send("GET", "/v1/attachments/review")
print(f"the attachment of the document's member: status {status} with {len(content)} bytes, expected 200 with {len(expected)} bytes")
sys.exit(0 if (status, content) == (200, expected) else 1)
