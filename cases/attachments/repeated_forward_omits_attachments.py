#!/usr/bin/env python3
"""A forwarder on relay-0 copies 10 photos of 2 MB from "default" to "north". The references reach relay-1 at once, and the content
follows over a link of 200 kB/s. relay-0 then loses its disk and is started empty. As docs/datasets.md says, the operator starts the forwarder
again on relay-1, which has all history and every photo in "default".

Expected: if that forwarder succeeds, each photo can be read in "north" within 60 s.
TEST_CONTROL=1 leaves out the loss of the disk: relay-0 is only killed and restarted.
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


def try_cli(*arguments):
    """Returns (exit code, stdout and stderr)."""
    result = subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
    return result.returncode, (result.stdout + result.stderr).strip()


def describe_dataset(name, relays, ports={}):
    """Runs "fleet dataset" against relays[0]. ports overrides the peer port of a relay, by name."""
    flags = [text for relay in relays for text in ("--relay", f"{relay.name}=127.0.0.1:{ports.get(relay.name, relay.port)}")]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags)


def list_datasets(node):
    return {held["name"]: held for held in node.call("GET", "/v1/datasets")["datasets"] or []}


def wait_for_dataset(nodes, name):
    """Waits until all nodes are ready in the dataset, with equal heads."""
    def has_dataset_converged():
        statuses = [list_datasets(node).get(name, {}).get("status", {}) for node in nodes]
        return all(status.get("state") == "ready" for status in statuses) and len({status["heads_digest"] for status in statuses}) == 1
    wait_until(has_dataset_converged, 60, f"convergence of the dataset {name}")


PHOTOS = {f"north/orders/{number}/photo.jpg": os.urandom(2 << 20) for number in range(10)}


def list_unreadable(node, root, keys):
    return [key for key in keys if node.send("GET", f"{root}/attachments/{key}")[:2] != (200, PHOTOS[key])]


with set_up_phase():
    set_up()
    # Each relay is reached only through its link, whatever the direction of the connection.
    first = Node("relay-0", "relay", initialize=True)
    second = Node("relay-1", "relay", autostart=False)
    links = {first.name: Link(first), second.name: Link(second)}
    second.peers = [links[first.name].port]
    second.start()
    wait_for_convergence([first, second])
    for key, content in PHOTOS.items():
        first.call("PUT", f"/v1/attachments/{key}?wait=relay", content)
    run_cli("status", "--data", second.data_directory, "--until-current")
    # relay-1 dials relay-0, so the rate of that link limits the content. The address of relay-1 is blocked until the fault.
    links[second.name].set_enabled(False)
    describe_dataset("north", [first, second], {name: link.port for name, link in links.items()})
    wait_for_dataset([first, second], "north")
    links[first.name].rate = 200_000
    run_cli("forward", "--data", first.data_directory, "--prefix", "north/", "--to", "north", "--follow=false")
    wait_for_dataset([first, second], "north")
    require(list_datasets(first)["north"]["status"].get("pinned_attachment_bytes", 0) > 0, "the content has reached relay-1 before the fault")
    first.kill() if IS_CONTROL else wipe_node(first)
    links[first.name].rate, first.peers = None, [links[second.name].port]
    links[second.name].set_enabled(True)
    first.start()
    wait_for_dataset([first, second], "north")
    wait_for_dataset([first, second], "default")
    require(not list_unreadable(second, "/v1", PHOTOS), "relay-1 lacks a photo in default")

exit_code, output = try_cli("forward", "--data", second.data_directory, "--prefix", "north/", "--to", "north", "--follow=false")
if exit_code != 0:
    print(f"the forwarder has reported a failure: {output}")
    sys.exit(0)
unreadable, deadline = list(PHOTOS), time.monotonic() + 60
while unreadable and time.monotonic() < deadline:
    unreadable = list_unreadable(second, "/v1/datasets/north", unreadable)
health = [list_datasets(relay)["north"]["status"]["health"]["code"] for relay in (first, second)]
print(f"forward printed {output!r}, health {health}; observed {len(unreadable)} of {len(PHOTOS)} photos unreadable in north after 60 s, expected 0")
sys.exit(1 if unreadable else 0)
