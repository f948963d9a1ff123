#!/usr/bin/env python3
"""Behind a portal that answers TLS with its own certificate, the status must not advise an upgrade, and sync must resume afterwards."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *

import ssl


def serve_portal(listener, context):
    while True:
        with contextlib.suppress(OSError):
            context.wrap_socket(listener.accept()[0], server_side=True).close()


set_up()
pem_path = f"{WORK_DIRECTORY}/portal.pem"
subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=portal.example",
                "-keyout", pem_path + ".key", "-out", pem_path], capture_output=True, check=True)
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(pem_path, pem_path + ".key")
portal_port = allocate_port()
threading.Thread(target=serve_portal, args=(socket.create_server(("127.0.0.1", portal_port)), context), daemon=True).start()
relay = Node("relay", "relay", initialize=True)
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
link.target_port = portal_port
link.set_enabled(False), link.set_enabled(True)
tablet.put("offline", "1")
wait_until(lambda: tablet.get_status()["health"]["code"] == "offline", 60, "health code offline", 0.5)
health = tablet.get_status()["health"]
link.target_port = relay.port
resume_s = wait_until(lambda: relay.get("offline")[0] == 200, 60, "replication after the portal")
require("upgrade" not in json.dumps(health).lower(), f"resumed in {resume_s:.1f} s, but the action behind the portal was {health.get('action')!r}")
print(f"{resume_s:.1f} s")
