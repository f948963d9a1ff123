#!/usr/bin/env python3
"""A reader has a photo of the catalogue in its cache. While it is offline, the photo is deleted, the relays collect its content, and its grant ends.
The relays have --retention-age 4s in place of the default 30 days.

Expected: the reader erases the catalogue when it returns, since no relay needs anything of it.
TEST_CONTROL=1 keeps the photo.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from depots import describe_dataset, grant_datasets, read_body, wait_for_dataset

ROOT = "/v1/datasets/catalogue"


def list_datasets(node):
    return [f"{held['name']}:{held['access']}" for held in node.call("GET", "/v1/datasets")["datasets"] or []]


def has_attachment_file(node, reference):
    return bool(glob.glob(f"{node.data_directory}/**/{reference.split(':')[1]}", recursive=True))


first, second = relays = start_relays(2, flags=["--retention-age", "4s"])
describe_dataset("catalogue", relays)
first.call("PUT", f"{ROOT}/attachments/photo?wait=relay", os.urandom(90_000))
reference = json.loads(read_body(first, f"{ROOT}/kv/photo"))
reader = Node("reader", peers=relays)
grant_datasets(first, reader.name, "--read", "catalogue")
wait_for_dataset([*relays, reader], "catalogue")
read_body(reader, f"{ROOT}/attachments/photo")
wait_until(lambda: has_attachment_file(reader, reference), 60, "set-up: the reader caches the photo")
stop_node(reader)

if os.environ.get("TEST_CONTROL") != "1":
    first.call("DELETE", f"{ROOT}/kv/photo")
    wait_until(lambda: not any(has_attachment_file(relay, reference) for relay in relays), 120, "set-up: the relays collect the photo")
describe_dataset("north", relays)
grant_datasets(first, reader.name, "--write", "north")
wait_for_dataset(relays, "north")
reader.start()
has_left = poll_until(lambda: list_datasets(reader) == ["north:write", "default:write"], 60) is not None
finish_check([] if has_left else [f"after 60 s the reader holds {list_datasets(reader)}, expected no catalogue"])
