#!/usr/bin/env python3
"""Tablets put attachments while links are cut, nodes are killed, a relay is destroyed and a tablet is wiped once it is current.

Every acknowledged attachment must then be on each of the three relays, and a new tablet must read it. No read ever returns other bytes.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *
from uploads import Uplink

set_up()
generator = random.Random(1)
relays = [Node("relay-1", "relay", initialize=True)]
for number in (2, 3):
    relays.append(Node(f"relay-{number}", "relay", relays))
relays[0].peers = [relay.port for relay in relays[1:]]
links = [[Uplink(relay, 2_000_000, cut_after_bytes) for relay in relays] for cut_after_bytes in (50_000, 700_000, None)]
tablets = [Node(f"tablet-{index}", peers=own_links) for index, own_links in enumerate(links)]
wait_for_convergence(relays + tablets)
acknowledged, failures, stop = {}, [], threading.Event()


def make_content(key):
    seeded = random.Random(key)
    return seeded.randbytes(seeded.choice([10, 65536, 150_000, 600_000]))


def read_attachment(node, key):
    status, content, _ = node.send("GET", f"/v1/attachments/{key}")
    if status == 200 and content != make_content(key):
        failures.append(f"{node.name} has returned other bytes for {key}")
    return status


def run_client(tablet):
    for number in itertools.count():
        if stop.wait(0.4):
            return
        key, query = f"{tablet.name}/{number}", "?wait=relay&timeout=2s" if number % 3 == 0 else ""
        with contextlib.suppress(OSError, http.client.HTTPException):
            status, content, _ = tablet.send("PUT", f"/v1/attachments/{key}{query}", make_content(key))
            if status == 200 or status == 504 and "block" in json.loads(content)["error"]:
                acknowledged[key] = True
            if number % 4 == 0 and acknowledged:
                read_attachment(tablet, random.choice(list(acknowledged)))


def wait_until_current(node):
    node.call("GET", "/v1/until-current?timeout=150s")


clients = [threading.Thread(target=run_client, args=(tablet,), daemon=True) for tablet in tablets]
for client in clients:
    client.start()
for step in range(14):
    time.sleep(generator.uniform(0.5, 1.5))
    node = relays[0] if step == 7 else generator.choice(relays + tablets)
    node.kill()
    if step == 7:
        shutil.rmtree(node.data_directory)
    link = generator.choice(generator.choice(links))
    link.set_enabled(False)
    node.start()
    link.set_enabled(True)
stop.set()
for client in clients:
    client.join()

# Each tablet is wiped as soon as it says that it can be. One more relay is then destroyed before the others have finished copying.
wait_until(lambda: relays[0].get_status()["state"] == "ready", 120, "the recovery of the destroyed relay")
for tablet in tablets:
    wait_until_current(tablet)
    require(tablet.get_status()["pinned_attachment_bytes"] == 0, f"{tablet.name} is current with pinned attachments")
    tablet.kill()
    shutil.rmtree(tablet.data_directory)
    run_cli("fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--data", relays[1].data_directory)
relays[2].kill()
shutil.rmtree(relays[2].data_directory)
relays[2].start()
require(len(acknowledged) > 30, f"only {len(acknowledged)} attachments were acknowledged")
for relay in relays:
    wait_until_current(relay)
reader = Node("reader", peers=[relays[2]])
wait_for_convergence(relays + [reader])
for node in [reader] + relays:
    if node in relays:
        node.call("PUT", "/v1/sync-mode", b'{"mode": "off"}')
    for key in acknowledged:
        status = read_attachment(node, key)
        require(status == 200, f"{node.name} answers {status} for the acknowledged attachment {key}")
    require(node.call("POST", "/v1/verify")["ok"], f"{node.name} fails its verification")
require(not failures, str(failures[:3]))
print(f"{len(acknowledged)} attachments, {sum(link.cut_count for own_links in links for link in own_links)} cuts")
