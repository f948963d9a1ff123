#!/usr/bin/env python3
"""The fourth release writes datasets, grants, documents with conflicts and counters, attachments, a token and an index. One tablet is offline with
unsent writes and a pinned attachment, and is killed. The current release then opens those directories, and restores their backups.

Expected: each node returns what it returned before, passes `dagkv verify`, and uploads what was unsent. The fourth release refuses an upgraded directory.
TEST_CONTROL=1 opens the same data with the release that wrote it."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from depots import *

RELEASED_BINARY = build_release("2bb644c")
UPGRADED_BINARY = RELEASED_BINARY if os.environ.get("TEST_CONTROL") == "1" else BINARY
NORTH = "/v1/datasets/north"
PHOTOS = {"sent": os.urandom(3 << 20), "unsent": os.urandom(1 << 20)}


def patch_order(node, members, query=""):
    node.call("PATCH", f"{NORTH}/documents/orders/1{query}", json.dumps(members).encode())


def read_state(node, photo_names):
    paths = [f"/v1/datasets/{name}/{route}" for name in ("default", "north", "catalogue") for route in ("kv", "conflicts")]
    paths += [f"{NORTH}/documents/orders/1?conflicts=true", f"{NORTH}/indexes/status", *(f"{NORTH}/attachments/photos/{name}" for name in photo_names)]
    return {path: read_body(node, path) for path in paths}


def require_state(node, expected_state, photo_names, description):
    for name in "default", "north", "catalogue":
        wait_for_dataset([node], name)
    for path, content in read_state(node, photo_names).items():
        require(content == expected_state[path], f"{description} of {node.name}: {path} is {content[:200]}, expected {expected_state[path][:200]}")
    run_cli("verify", "--data", node.data_directory, binary=node.binary)


def require_upload(description):
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
    wait_for_dataset(nodes, "north")
    wait_until(lambda: tablet.call("GET", f"{NORTH}/status").get("pinned_attachment_bytes", 0) == 0, 60, f"{description}: the upload of the attachment")
    order = json.loads(read_body(relay, f"{NORTH}/documents/orders/1"))
    require(order["visits"] == 7 and order["notes"] == "unsent", f"{description}: the relay has {order}, expected 7 visits and the unsent notes")
    require(read_body(relay, f"{NORTH}/attachments/photos/unsent") == PHOTOS["unsent"], f"{description}: the relay has other bytes of the attachment")


set_up(RELEASED_BINARY)
options = dict(binary=RELEASED_BINARY, flags=["--index", "status:orders/:/status"])
relay = Node("relay", "relay", initialize=True, **options)
tablet = Node("tablet", peers=[relay], **options)
nodes = [relay, tablet]
for dataset in "north", "catalogue":
    describe_dataset(dataset, [relay])
grant_datasets(relay, "tablet", "--write", "north", "--read", "catalogue")
wait_for_dataset([relay], "catalogue")
relay.put("settings", "default")
relay.call("PUT", "/v1/datasets/catalogue/kv/parts/1", b"valve")
wait_for_dataset(nodes, "north")
relay.call("POST", f"{NORTH}/import", "".join(json.dumps({**order, "key": f"orders/{order['key']}"}) + "\n" for order in generate_orders(3000, 1)).encode())
patch_order(relay, {"status": "open", "visits": 1})
tablet.call("PUT", f"{NORTH}/attachments/photos/sent?wait=relay", PHOTOS["sent"])
for dataset in "default", "north", "catalogue":
    wait_for_dataset(nodes, dataset)
token = run_cli("token", "create", "--data", relay.data_directory, "--name", "dispatcher", "--access", "read", "--dataset", "north", binary=RELEASED_BINARY).strip()
tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
wait_until(lambda: not any(peer["connected"] for peer in tablet.call("GET", f"{NORTH}/status")["peers"]), 30, "set-up: the tablet is offline")
patch_order(relay, {"status": "cancelled"}, "?add=/visits:2")
patch_order(tablet, {"status": "completed", "notes": "unsent"}, "?add=/visits:4")
tablet.call("PUT", f"{NORTH}/attachments/photos/unsent", PHOTOS["unsent"])
photo_names = {relay: ["sent"], tablet: ["unsent"]}
states = {node: read_state(node, photo_names[node]) for node in nodes}
for node in nodes:
    run_cli("backup", "--data", node.data_directory, f"{node.data_directory}.tar", binary=RELEASED_BINARY)
    node.kill()
    node.binary = UPGRADED_BINARY

tablet.flags += ["--sync-mode", "off"]
for node in nodes:
    node.start()
    require_state(node, states[node], photo_names[node], "the directory")
statuses = [relay.send("GET", f"/v1/datasets/{name}/kv", token=token)[0] for name in ("north", "catalogue")]
require(statuses[0] == 200 and statuses[1] in (401, 403), f"the token has the statuses {statuses} in north and catalogue, expected 200 and a refusal")
require_upload("the upgraded fleet")

for node in nodes:
    stop_node(node)
if UPGRADED_BINARY != RELEASED_BINARY:
    downgrade = subprocess.run([RELEASED_BINARY, "serve", "--data", tablet.data_directory, "--credentials", tablet.credentials, "--listen", "", "--api", "127.0.0.1:0"],
                               env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
    require("upgrade dagkv" in downgrade.stderr, f"the fourth release has printed {downgrade.stderr[-200:]!r} for an upgraded directory, expected a refusal")
for node in nodes:
    shutil.rmtree(node.data_directory)
    run_cli("restore", f"{node.data_directory}.tar", "--data", node.data_directory, binary=UPGRADED_BINARY)
    node.flags += ["--force-ready"]
    node.start()
    require_state(node, states[node], photo_names[node], "the backup")
require_upload("the restored fleet")
