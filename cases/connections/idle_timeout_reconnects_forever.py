#!/usr/bin/env python3
"""Behind a load balancer that closes a connection after 30 s of silence, an idle tablet must shorten its ping interval, as it does behind a NAT.
At most one connection may be lost in 180 s. With nginx's default of 60 s, the same happens in upload_only. It needs nginx."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from proxies import *

set_up()
relay = start_websocket_relay("relay", initialize=True)
front = Nginx([relay.websocket_port], "proxy_read_timeout 30s;")
tablet = start_node("tablet", flags=["--peer", front.url])
wait_for_convergence([relay, tablet])
poll_until(lambda: len(front.list_requests()) > 1, 180, 1)
lifetimes = [round(seconds) for _, _, seconds in front.list_requests()]
finish_check([f"nginx closed {len(lifetimes)} connections, after {lifetimes} s"] if len(lifetimes) > 1 else [])
