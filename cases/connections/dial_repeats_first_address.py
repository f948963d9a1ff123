#!/usr/bin/env python3
"""A seed's host name has the addresses of two relays, and the first relay is paused, so its kernel still accepts connections. A new tablet must join through the second.
Observed: every dial uses the first address, and the tablet stays joining. TEST_CONTROL=1 kills the first relay instead.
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


set_host_addresses("relays.test", ["127.0.0.2", "127.0.0.3"])
set_up()
first_relay = Node("relay-0", "relay", initialize=True, discovery=True, listen_host="127.0.0.2")
second_relay = Node("relay-1", "relay", peers=[first_relay], discovery=True, listen_host="127.0.0.3", peer_host="127.0.0.2", autostart=False)
second_relay.port = first_relay.port
second_relay.start()
first_relay.put("orders/1", "open")
wait_for_convergence([first_relay, second_relay])
first_relay.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
tablet = Node("tablet", peers=[first_relay], discovery=True, peer_host="relays.test")
has_joined = poll_until(lambda: tablet.get("orders/1")[0] == 200, 60) is not None
finish_check([] if has_joined else ["the tablet has not joined after 60 s: " + describe_node(tablet)])
