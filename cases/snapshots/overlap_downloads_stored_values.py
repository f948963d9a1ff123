#!/usr/bin/env python3
"""Two pruned tablets that differ in five small writes must converge within 60 s at 1 Mbit/s, and must not download again the photos that both have.

Four writers each put four photos, and one small value during a partition. TEST_CONTROL=1 adds four small writes after the photos.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
RETENTION_FLAGS = ["--retention-age", "2s"]


def has_pruned_log(node: Node) -> bool:
    status = node.get_status()
    return status["pruned_blocks"] == status["merged_blocks"]


relay, = start_relays(1)
writers = [relay] + [Node(f"writer-{index}", peers=[relay]) for index in range(3)]
relay_link = Link(relay)
other_relay = Node("other-relay", "relay", peers=[relay_link])
stale_link, current_link = Link(other_relay), Link(relay)
stale = Node("stale", peers=[stale_link], flags=RETENTION_FLAGS)
site_link = Link(stale, 125_000)
site_link.set_enabled(False)
current = Node("current", peers=[current_link, site_link], flags=RETENTION_FLAGS)
wait_for_convergence(writers + [stale, current])
for writer in writers:
    for index in range(4):
        writer.call("PUT", f"/v1/kv/photo/{writer.name}/{index}", os.urandom(800_000))
    for index in range(4 if IS_CONTROL else 0):
        writer.put(f"note/{writer.name}/{index}", "text")
wait_for_convergence(writers + [stale, current])
relay_link.set_enabled(False)
for writer in writers + [other_relay]:
    writer.put(f"order/{writer.name}", "done")
wait_for_convergence(writers + [current])
wait_for_convergence([other_relay, stale])
for link in (stale_link, current_link):
    link.set_enabled(False)
require(poll_until(lambda: has_pruned_log(stale) and has_pruned_log(current), 60) is not None, f"set-up: not pruned: {describe_node(stale)}")
site_link.set_enabled(True)
require(poll_until(lambda: site_link.byte_count > 0, 40) is not None, "set-up: the tablets have not connected")
elapsed_s = poll_until(lambda: has_converged([stale, current]), 150)
summary = f"convergence took {elapsed_s and round(elapsed_s, 1)} s and {site_link.byte_count} bytes for five small writes"
log_message(summary, describe_node(stale), describe_node(current))
finish_check([] if elapsed_s is not None and elapsed_s <= 60 and site_link.byte_count < 800_000 else [summary])
