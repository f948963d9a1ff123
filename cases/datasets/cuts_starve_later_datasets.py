#!/usr/bin/env python3
"""A tablet with a grant for "north" and then "catalogue" has 30 MB of north to download over a link of 100 kB/s, which drops for 1 s
in every 10 s. The catalogue has one new key.

Expected: that key arrives within 60 s, since a dataset's turn ends after 20 s (docs/architecture.md, "Turns").
TEST_CONTROL=1 never drops the link.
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


with set_up_phase():
    relay, = start_relays(1)
    link = Link(relay)
    for name in ("north", "catalogue"):
        describe_dataset(name, [relay], {relay.name: link.port})
    tablet = Node("van-1", peers=[link])
    grant_datasets(relay, tablet.name, "--write", "north", "--read", "catalogue")
    for name in ("north", "catalogue"):
        wait_for_dataset([relay, tablet], name)
    stop_node(tablet)
    lines = (json.dumps({"key": f"orders/{number:05d}", "value": make_random_text(4000)}) + "\n" for number in range(7500))
    relay.call("POST", "/v1/datasets/north/import?batch_size=1", "".join(lines).encode())
    relay.call("PUT", "/v1/datasets/catalogue/kv/parts/recall", b"do not fit valve 17")
    link.rate = 100_000
    tablet.start()

start_time, delay_s = time.monotonic(), None
while delay_s is None and (elapsed_s := time.monotonic() - start_time) < 100:
    link.set_enabled(IS_CONTROL or elapsed_s % 10 < 9)
    if tablet.send("GET", "/v1/datasets/catalogue/kv/parts/recall")[0] == 200:
        delay_s = round(elapsed_s, 1)
    time.sleep(0.1)
merged_count = list_datasets(tablet)["north"]["status"]["merged_blocks"]
print(f"north has merged {merged_count} of 7501 blocks; observed the catalogue's key after {delay_s or 'over 100'} s, expected at most 60 s")
sys.exit(0 if delay_s is not None and delay_s <= 60 else 1)
