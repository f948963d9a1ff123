#!/usr/bin/env python3
"""With an unescaped character in the password of HTTPS_PROXY, a node must use the proxy, or say that HTTPS_PROXY is invalid. It must not
dial another host, or show a part of the password. The script runs in a network namespace that has only loopback."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from proxies import *

set_up()
relay = start_node("relay", "relay", initialize=True)
failures = []
for index, password in enumerate(("s3cr#et", "s3cr/et", "s3cr?et", "s3cr%et", "s3cr^et", "4711#secret")):
    proxy = ConnectProxy(relay, "field:" + password)
    ENVIRONMENT["HTTPS_PROXY"] = f"http://field:{password}@127.0.0.1:{proxy.port}"
    tablet = start_node(f"tablet-{index}", flags=["--peer", "depot.invalid:7420"], autostart=False)
    try:
        tablet.start()
    except SystemExit:
        require("HTTPS_PROXY" in read_log(tablet), "the node did not start: " + read_log(tablet)[-200:])
        continue
    if poll_until(lambda: has_converged([relay, tablet]), 3) is None:
        message = tablet.get_status()["health"]["message"]
        if "HTTPS_PROXY" not in message or password[:4] in message:
            failures.append(f"password {password!r}: {proxy.request_count} requests at the proxy; {message.split('connected ')[-1]}")
    tablet.kill()
finish_check(failures)
