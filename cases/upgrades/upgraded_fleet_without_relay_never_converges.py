#!/usr/bin/env python3
"""A fleet of the first release has no relay. A writer overwrites each value of the tablet `behind` 25 times, and leaves for good. After the upgrade,
`ahead` prunes those writes. No node has that history, so both must converge on the last values within 60 s. TEST_CONTROL=1 prunes nothing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
set_up(FIRST_BINARY)
options = dict(binary=FIRST_BINARY, flags=FLAGS)
ahead = Node("ahead", initialize=True, **options)
link = Link(ahead)
behind, writer = Node("behind", peers=[link], **options), Node("writer", peers=[ahead], **options)
tablets = [ahead, behind]
wait_for_convergence([*tablets, writer])
writer.import_chain({"key": f"order/{index}", "value": "open"} for index in range(10))
wait_for_convergence([*tablets, writer])
link.set_enabled(False)
writer.import_chain({"key": f"order/{index % 10}", "value": f"step {index // 10}"} for index in range(250))
write_overwrites(writer, 8 << 20)
wait_for_convergence([ahead, writer])
stop_node(writer)
ahead.flags += [] if IS_CONTROL else ["--retention-bytes", "1000000"]
for tablet in tablets:
    stop_node(tablet)
    tablet.binary = BINARY
    tablet.start()
wait_until(lambda: IS_CONTROL or ahead.get_status()["pruned_blocks"] > 260, 30, "set-up: the prune")
link.set_enabled(True)
has_synced = poll_until(lambda: has_converged(tablets) and behind.get("order/0")[1] == "step 24", 60) is not None
finish_check([] if has_synced else [f"no convergence within 60 s: {describe_node(behind)}"])
