#!/usr/bin/env python3
"""The only path to a relay drops packets over 1,400 bytes without an ICMP error. Within 70 s a tablet must receive a 5 kB value, or keep reporting a warning.
Observed: it reconnects without progress at the severity "info", which docs/mobile.md says ends by itself. TEST_CONTROL=1 passes 1,500 bytes. It needs nft.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def drop_large_packets(match, path_mtu_bytes):
    """Drops, without an ICMP error, the packets that satisfy the nftables expression match and exceed path_mtu_bytes."""
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    rules = f"table inet path {{\n chain input {{\n type filter hook input priority 0\n {match} meta length > {path_mtu_bytes} drop\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def measure_warning_fraction(node):
    """Samples the severity for 20 s, since a reconnect can show "offline" for 0.1 s."""
    severities = []
    for _ in range(40):
        severities.append(node.get_status()["health"]["severity"])
        time.sleep(0.5)
    return sum(severity in ("warning", "error") for severity in severities) / len(severities)


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], discovery=True)
wait_for_convergence([relay, tablet])
drop_large_packets(f"tcp sport {relay.port}", 1500 if IS_CONTROL else 1400)
tablet.call("POST", "/v1/network-changed")
time.sleep(1)
relay.put("orders/1", make_random_text(5000))
is_resolved = poll_until(lambda: tablet.get("orders/1")[0] == 200, 70) is not None or measure_warning_fraction(tablet) > 0.5
finish_check([] if is_resolved else ["neither the value nor a lasting warning after 90 s: " + describe_node(tablet)])
