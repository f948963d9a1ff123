#!/usr/bin/env python3
"""A wiped tablet must not serve an older value than it had shown, while the tablet from which it had the newer one still has that.

The author catches up by snapshot, and then completes an order offline. At the site, the reader takes the author's state. Their link is cut after the last
chunk and before the installation. The reader installs the state, shows the completed order, and reaches the relay for 3 s. It is then wiped.
Expected: the reader refuses reads until the author returns, or shows the completed order. TEST_CONTROL=1 cuts the link after the installation.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def enable_link(link, node):
    link.set_enabled(True)
    node.call("POST", "/v1/network-changed")


relay, = start_relays(1)
relay.put("order/1", "open")
author_link, reader_link = Link(relay), Link(relay)
author = Node("author", peers=[author_link])
site_link = Link(author, rate_bytes_per_s=100_000)
site_link.set_enabled(False)
reader = Node("reader", peers=[reader_link, site_link])
wait_for_convergence([relay, author, reader])
author_link.set_enabled(False)
reader_link.set_enabled(False)

write_overwrites(relay, 24 << 20, key_count=1)
relay.put("churn/000000", "final")
enable_link(author_link, author)
wait_for_convergence([relay, author])
require(author.get_counter("snapshots_installed") == 1, "set-up: the author has taken no snapshot")
author_link.set_enabled(False)
write_overwrites(author, 1 << 20, value_bytes=4096, key_count=2, prefix="report/")
author.put("order/1", "completed")

enable_link(site_link, reader)
if not IS_CONTROL:
    # The state takes under 20 kB, so the later bytes are the blocks that precede the installation.
    require(poll_until(lambda: site_link.byte_count > 200_000, 30, 0.02) is not None, "set-up: the reader downloads nothing from the author")
    site_link.set_enabled(False)
if poll_until(lambda: reader.get("order/1") == (200, "completed"), 40) is None:
    require(not IS_CONTROL, "set-up: the reader does not show the author's write")
    print("the reader has not installed the state without its sender")
    sys.exit(0)
site_link.set_enabled(False)

enable_link(reader_link, reader)
require(poll_until(lambda: reader_link.sockets and reader.get_status()["health"]["code"] not in ("offline", "reconnecting"), 30, 0.05) is not None, "set-up: the reader does not reach the relay")
time.sleep(3)
wipe_node(reader)
require(relay.get("order/1") == (200, "open"), "set-up: the relay has received the author's write")

reader.start()
poll_until(lambda: reader.get("order/1")[0] == 200, 25)
observed = reader.get("order/1")
log_message(describe_node(reader))
require(author.get("order/1") == (200, "completed"), "set-up: the author lacks its write")
require(observed[0] == 503 or observed == (200, "completed"), f"the wiped reader returns {observed} after it had shown 'completed', expected 503 or 'completed'")
enable_link(author_link, author)
require(poll_until(lambda: reader.get("order/1") == (200, "completed"), 60) is not None, f"the reader returns {reader.get('order/1')} after the author's return, expected 'completed'")
print(f"the wiped reader has returned {observed}, and then 'completed'")
