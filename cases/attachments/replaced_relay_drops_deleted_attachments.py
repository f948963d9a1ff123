#!/usr/bin/env python3
"""A tablet deletes 5 photos by mistake. The dataset's relay is then replaced as docs/datasets.md says, and the operator reverts the deletes
within minutes. The old relay is restarted once before, which stands for its daily scan.

Expected: the revert restores the content too, since a relay keeps it for 30 days after its last reference (docs/attachments.md).
TEST_CONTROL=1 adds the new relay and keeps the old one.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


def describe_dataset(name, relays, ports={}):
    """Runs "fleet dataset" against relays[0]. ports overrides the peer port of a relay, by name."""
    flags = [text for relay in relays for text in ("--relay", f"{relay.name}=127.0.0.1:{ports.get(relay.name, relay.port)}")]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags)


def grant_datasets(relay, device_name, *flags):
    run_cli("fleet", "grant", CA_DIRECTORY, "--data", relay.data_directory, "--name", device_name, *flags)


def list_datasets(node):
    return {held["name"]: held for held in node.call("GET", "/v1/datasets")["datasets"] or []}


def wait_for_dataset(nodes, name):
    """Waits until all nodes are ready in the dataset, with equal heads."""
    def has_dataset_converged():
        statuses = [list_datasets(node).get(name, {}).get("status", {}) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_dataset_converged, 60, f"convergence of the dataset {name}")


PHOTOS = {f"orders/{number}/photo.jpg": os.urandom(100_000) for number in range(5)}
ROOT = "/v1/datasets/north"

with set_up_phase():
    old, new = start_relays(2)
    describe_dataset("north", [old])
    author, van = Node("van-1", peers=[old, new]), Node("van-2", peers=[old, new])
    for tablet in (author, van):
        grant_datasets(old, tablet.name, "--write", "north")
    wait_for_dataset([old, author, van], "north")
    for key, content in PHOTOS.items():
        author.call("PUT", f"{ROOT}/attachments/{key}?wait=relay", content)
    run_cli("status", "--data", author.data_directory, "--until-current")
    stop_node(author)
    wait_for_dataset([old, van], "north")
    for key in PHOTOS:
        van.call("DELETE", f"{ROOT}/kv/{key}?wait=relay")
    stop_node(old)
    old.start()
    run_cli("status", "--data", old.data_directory, "--until-current")

    describe_dataset("north", [old, new])
    wait_for_dataset([old, new], "north")
    run_cli("status", "--data", new.data_directory, "--until-current")
    if not IS_CONTROL:
        describe_dataset("north", [new])
        wait_until(lambda: "north" not in list_datasets(old), 60, "the old relay's departure")
    output = run_cli("revert", "--data", new.data_directory, "--dataset", "north", "--author", van.name, "--since", "1h")

unreadable, deadline = list(PHOTOS), time.monotonic() + 30
while unreadable and time.monotonic() < deadline:
    unreadable = [key for key in unreadable if new.send("GET", f"{ROOT}/attachments/{key}")[:2] != (200, PHOTOS[key])]
print(f"revert printed {output.splitlines()[-1]!r}; observed {len(unreadable)} of {len(PHOTOS)} photos unavailable, expected 0")
sys.exit(1 if unreadable else 0)
