#!/usr/bin/env python3
"""docs/security.md says that a tablet connects to relays with a clock that is wrong by any amount. Over wss:// it must do so too, or else its
action must name the clock. A proxy certificate that starts in 30 days stands in for a clock that is 30 days behind. It needs nginx."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from proxies import *

set_up()
relay = start_websocket_relay("relay", initialize=True)
front = Nginx([relay.websocket_port], certificate_path=create_certificate(valid_from_days=30))
tablet = start_node("tablet", flags=["--peer", front.url])
if poll_until(lambda: has_converged([relay, tablet]), 15) is None:
    action = tablet.get_status()["health"].get("action", "")
    require("clock" in action, f"no sync in 15 s, with the refusal {list_peer_errors(tablet)[0][0]!r} and the action {action!r}")
