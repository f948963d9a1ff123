#!/usr/bin/env python3
"""A head-office relay with 8 datasets has a disk of 400 MiB, and so a reserve of 100 MiB. While it is stopped, each dataset gets 16 photos
of 6 MiB. It then fetches them over a link of 10 MB/s for each connection, while the office writes orders on it.

Expected: photos that do not fit wait, and every order is accepted: "an attachment never takes the reserve that other writes need"
(docs/attachments.md). TEST_CONTROL=1 puts all photos into one dataset.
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


NAMES = [f"depot-{number}" for number in range(8)]


def get_free_mib():
    disk = os.statvfs(mount_point)
    return disk.f_bavail * disk.f_frsize >> 20


with set_up_phase():
    depot, = start_relays(1)
    mount_point, link = mount_tmpfs("disk", 400), Link(depot, 10_000_000)
    office = Node("head-office", "relay", peers=[link], data_directory=f"{mount_point}/head-office")
    for name in NAMES:
        describe_dataset(name, [depot], {depot.name: link.port})
    grant_datasets(depot, office.name, "--write", "*")
    for name in NAMES:
        wait_for_dataset([depot, office], name)
    stop_node(office)
    for number in range(16 * len(NAMES)):
        name = NAMES[0 if IS_CONTROL else number % len(NAMES)]
        depot.call("PUT", f"/v1/datasets/{name}/attachments/photos/{number}", bytes([number + 1]) * (6 << 20))
    office.start()

min_free_mib, statuses, deadline = get_free_mib(), [], time.monotonic() + 35
while time.monotonic() < deadline:
    statuses.append(office.send("PUT", f"/v1/datasets/{NAMES[0]}/kv/orders/{len(statuses)}", b"open")[0])
    min_free_mib = min(min_free_mib, get_free_mib())
    time.sleep(0.1)
log_message({name: held["status"]["health"]["code"] for name, held in list_datasets(office).items()}, "the last status is", statuses[-1])
refused_count = sum(status != 200 for status in statuses)
print(f"observed {min_free_mib} MiB free at the least, and {refused_count} of {len(statuses)} orders refused; expected about 100 MiB and 0")
sys.exit(1 if refused_count else 0)
