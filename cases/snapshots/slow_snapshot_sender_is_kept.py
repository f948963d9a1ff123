#!/usr/bin/env python3
"""A tablet starts a snapshot over a link of 20 kB/s. A second relay then becomes reachable without a rate limit. All blocks are
reachable and no writes occur, so the tablet must converge within 60 s. Default settings."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
FLAGS = ["--mdns=false"]
relays = start_relays(2, flags=FLAGS)
slow_link, fast_link = Link(relays[0], rate_bytes_per_s=20_000), Link(relays[1])
tablet = Node("tablet", peers=[slow_link, fast_link], flags=FLAGS)
wait_for_convergence([*relays, tablet])
slow_link.set_enabled(False), fast_link.set_enabled(False)
write_overwrites(relays[0], 32 << 20, value_bytes=16 << 10, key_count=512)
wait_for_convergence(relays)
slow_link.set_enabled(True)
wait_until(lambda: tablet.get_status()["snapshot_bytes"] > 0, 30, "the start of the download")
fast_link.set_enabled(True)
elapsed_s = poll_until(lambda: has_converged([*relays, tablet]), 90)
log_message("converged after", elapsed_s, "s", describe_node(tablet), "peers:", [peer["name"] for peer in tablet.get_status()["peers"]])
finish_check([] if elapsed_s is not None and elapsed_s <= 60 else ["no convergence within 60 s of the connection to the fast relay"])
