#!/usr/bin/env python3
"""Two relays share one wss:// URL behind a round-robin load balancer. When the disk of a tablet's relay is full, the tablet must sync with the
other relay within 60 s, as it does when each relay has its own URL (TEST_SEPARATE_URLS=1). It needs nginx, and fills only a tmpfs of 64 MiB."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from proxies import *

set_up()
certificate_path, first_port = create_certificate(), allocate_port()
second_port = allocate_port() if "TEST_SEPARATE_URLS" in os.environ else first_port
mount_point = mount_tmpfs("small", 64)
healthy = start_websocket_relay("healthy", ["--advertise", f"wss://127.0.0.1:{second_port}/sync"], initialize=True, discovery=True)
full = start_websocket_relay("full", ["--advertise", f"wss://127.0.0.1:{first_port}/sync"], peers=[healthy], discovery=True, data_directory=f"{mount_point}/data")
wait_for_convergence([healthy, full])
front = Nginx([full.websocket_port] + [healthy.websocket_port] * (first_port == second_port), certificate_path=certificate_path, port=first_port)
tablet = start_node("tablet", flags=["--peer", front.url, "--listen", ""], discovery=True)
wait_for_convergence([healthy, full, tablet])
require(tablet.get_status()["peers"][0]["name"] == "full", "the set-up expected a first connection to the relay 'full'")
with open(f"{mount_point}/filler", "wb") as file:
    file.write(bytes(56 << 20))
wait_until(lambda: full.get_status()["disk_full"], 20, "disk_full")
if first_port != second_port:
    Nginx([healthy.websocket_port], certificate_path=certificate_path, port=second_port)
healthy.put("down", "1"), tablet.put("up", "1")
elapsed_s = poll_until(lambda: tablet.get("down")[0] == healthy.get("up")[0] == 200, 60)
require(elapsed_s is not None, f"no write crossed in either direction in 60 s; {describe_node(tablet)}")
print(f"{elapsed_s:.1f} s")
