#!/usr/bin/env python3
"""Default settings, format 2 only, and no relay ever fails. Two tablets sync at a site without a relay, and one returns 15 s before
the other. Every block is then stored on a connected device, so a relay must serve the change feed from an earlier cursor, with
the write made at the site, and list all versions of its key."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
FLAGS = ["--mdns=false"]
relays = start_relays(2, flags=FLAGS)
behind_link, ahead_link = Link(relays[0]), Link(relays[0])
behind = Node("behind", peers=[behind_link], flags=FLAGS)
site_link = Link(behind)
site_link.set_enabled(False)
ahead = Node("ahead", peers=[ahead_link, site_link], flags=FLAGS)
for value in ("open", "assigned"):
    relays[0].put("order", value)
wait_for_convergence([*relays, behind, ahead])
behind_link.set_enabled(False), ahead_link.set_enabled(False)
write_overwrites(relays[0], 24 << 20)
ahead_link.set_enabled(True)
wait_for_convergence([*relays, ahead])
require(ahead.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
ahead_link.set_enabled(False)
cursor = relays[0].call("GET", "/v1/changes?since=now")["cursor"]
ahead.put("order", "done")
site_link.set_enabled(True)
wait_for_convergence([behind, ahead])
site_link.set_enabled(False)
behind_link.set_enabled(True)
time.sleep(15)
ahead_link.set_enabled(True)
wait_for_convergence([*relays, behind, ahead])


def read_feed(relay):
    return relay.send("GET", f"/v1/changes?since={cursor}")[:2]


def read_history(relay, key):
    return [json.loads(line)["value"] for line in relay.send("GET", f"/v1/history/{key}")[1].splitlines()]


is_served = poll_until(lambda: any(b"done" in read_feed(relay)[1] for relay in relays), 30, 2) is not None
for relay in relays:
    log_message("feed:", read_feed(relay)[0], "export:", relay.send("GET", "/v1/history")[0], read_history(relay, "order"), describe_node(relay))
failures = [] if is_served else [f"the feed returns {[read_feed(relay)[0] for relay in relays]} on the relays, expected 200 with the value 'done'"]
if read_history(relays[0], "order") != ["done", "assigned", "open"]:
    failures.append(f"the history of 'order' is {read_history(relays[0], 'order')}, expected 3 versions")
finish_check(failures)
