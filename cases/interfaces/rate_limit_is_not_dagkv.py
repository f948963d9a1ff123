#!/usr/bin/env python3
"""When the reverse proxy answers 429 with Retry-After: 30, the status must not say that the server is not a dagkv node or advise a
sign-in to a captive portal, and the tablet must send at most 3 requests in 20 s. It needs nginx."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from proxies import *

set_up()
relay = start_websocket_relay("relay", initialize=True)
front = Nginx([relay.websocket_port], "add_header Retry-After 30 always; return 429;")
tablet = start_node("tablet", flags=["--peer", front.url])
time.sleep(20)
health, request_count, failures = tablet.get_status()["health"], len(front.list_requests()), []
if "not a dagkv node" in health["message"] or "captive portal" in health.get("action", ""):
    failures.append(f"the health is {health}")
if request_count > 3:
    failures.append(f"{request_count} requests in 20 s")
finish_check(failures)
