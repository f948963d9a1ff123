#!/usr/bin/env python3
"""A relay has an IPv6 and an IPv4 address, and the IPv6 path drops packets over 1,400 bytes without an ICMP error. A new tablet must join over IPv4.
Observed: the handshake fits, the first value does not, and every reconnect uses IPv6 again. TEST_CONTROL=1 drops every IPv6 packet. It needs nft.
"""
import ctypes, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
CLONE_NEWNS = 0x20000


def set_host_addresses(name: str, addresses: list[str]) -> None:
    """Replaces /etc/hosts for the nodes that start later, in a private mount namespace."""
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "set-up: unshare(CLONE_NEWNS) failed")
    with open(f"{WORK_DIRECTORY}/hosts", "w") as hosts:
        hosts.writelines(f"{address} {name}\n" for address in addresses)
    subprocess.run(f"mount --make-rprivate / && mount --bind {WORK_DIRECTORY}/hosts /etc/hosts", shell=True, check=True)


def drop_large_packets(match: str, path_mtu_bytes: int) -> None:
    """Drops, without an ICMP error, the packets that satisfy the nftables expression match and exceed path_mtu_bytes."""
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    rules = f"table inet path {{\n chain input {{\n type filter hook input priority 0\n {match} meta length > {path_mtu_bytes} drop\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


set_host_addresses("depot.test", ["::1", "127.0.0.1"])
drop_large_packets("meta nfproto ipv6", 0 if IS_CONTROL else 1400)
relay, = start_relays(1, listen_host="[::]")
relay.put("orders/1", make_random_text(5000))
tablet = Node("tablet", peers=[relay], discovery=True, peer_host="depot.test")
has_joined = poll_until(lambda: tablet.get("orders/1")[0] == 200, 60) is not None
finish_check([] if has_joined else ["the tablet has not joined after 60 s: " + describe_node(tablet)])
