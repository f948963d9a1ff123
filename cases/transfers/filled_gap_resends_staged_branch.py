#!/usr/bin/env python3
"""When the missing block of a deep branch becomes readable, the relays that have staged the branch must receive at most 1.1 copies of it.

A tablet cannot read the block at depth 150,000, and follows four of eight relays in turn, so each of them stages the branch. Then the block becomes readable.
Observed: some of those relays are sent 10,000 to 90,000 of their staged blocks again. The script repeats this up to three times.
With TEST_CONTROL=1 the tablet stays with one relay.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
BRANCH_BLOCK_COUNT = 150_000

relays = start_relays(8, discovery=True)
time.sleep(12)
followers = [relay for relay in relays if any(peer["connected"] and peer["relation"] == "source" for peer in relay.get_status()["peers"])]
staging_relays = followers[:1 if IS_CONTROL else 4]
links = [Link(relay) for relay in staging_relays]
tablet = Node("tablet", peers=links)
wait_for_convergence([*relays, tablet])
failures = []
for round_number in range(3):
    for link in links:
        link.set_enabled(False)
    cid = tablet.put("gap", str(round_number))["block"]
    tablet.import_chain(generate_orders(BRANCH_BLOCK_COUNT, round_number, 1000))
    tablet.set_faults(withhold=[cid], mode="error")
    for index, relay in enumerate(staging_relays):
        for link in links:
            link.set_enabled(link is links[index])
        poll_until(lambda: relay.get_status()["staged_blocks"] == BRANCH_BLOCK_COUNT, 15)
    counts_before = {relay.name: relay.get_counter("blocks_duplicate") for relay in relays}
    tablet.set_faults()
    wait_for_convergence([*relays, tablet])
    duplicate_counts = {relay.name: relay.get_counter("blocks_duplicate") - counts_before[relay.name] for relay in relays}
    log_message(duplicate_counts)
    failures = [f"{name} received {count} of {BRANCH_BLOCK_COUNT} blocks again" for name, count in duplicate_counts.items() if count > BRANCH_BLOCK_COUNT / 10]
    if failures:
        break
finish_check(failures)
