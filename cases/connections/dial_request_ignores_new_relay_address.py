#!/usr/bin/env python3
"""A depot relay restarts at another address, which every tablet can reach and no relay can. The fleet must converge within 60 s after the tablet that joined it stops.

The other relays learn the new address from that tablet, and send it in their dial requests. With TEST_CONTROL=1 the depot keeps its address.
Observed: the other tablets ignore the requested address, since they have the obsolete one, and the fleet stays split.
"""
import os, sys
from collections.abc import Sequence
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
import fleet
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def run_shell(command: str) -> str:
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    require(result.returncode == 0, f"set-up: {command!r} failed: {result.stderr.strip()}")
    return result.stdout


class Host:
    """A network namespace with the address 10.0.INDEX.2, routed through the namespace of this script."""

    def __init__(self, index: int) -> None:
        self.index, self.address = index, f"10.0.{index}.2"
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 7200"], stdout=subprocess.PIPE)
        fleet._processes.append(self.holder)
        self.holder.stdout.readline()
        run_shell(f"echo 1 > /proc/sys/net/ipv4/ip_forward && ip link add name wan{index} type veth peer name wan netns {self.holder.pid}"
                  f" && ip addr add 10.0.{index}.1/24 dev wan{index} && ip link set wan{index} up")
        self.run_shell(f"ip link set lo up && ip addr add {self.address}/24 dev wan && ip link set wan multicast off up && ip route add default via 10.0.{index}.1")
        self.binary = f"{WORK_DIRECTORY}/dagkv-host-{index}"
        with open(self.binary, "w") as wrapper:
            wrapper.write(f'#!/bin/sh\nexec nsenter --target {self.holder.pid} --net {BINARY} "$@"\n')
        os.chmod(self.binary, 0o755)

    def run_shell(self, command: str) -> str:
        return run_shell(f"nsenter --target {self.holder.pid} --net sh -c '{command}'")


class HostedNode(Node):
    """A node with discovery and mDNS on, as by default, that listens on all addresses of host."""

    def __init__(self, host: Host, name: str, role: str = "tablet", seeds: Sequence["HostedNode"] = (), **options: bool) -> None:
        self.host = host
        super().__init__(name, role, discovery=True, binary=host.binary, listen_host="", autostart=False, **options)
        self.flags = ["--mdns=true", f"--api={host.address}:{self.api_port}", *(f"--peer={seed.host.address}:{seed.port}" for seed in seeds)]
        self.start()

    def open_response(self, method: str, path: str, body: bytes | None = None, token: str = TOKEN) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(self.host.address, self.api_port, timeout=60)
        connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Connection": "close"})
        return connection.getresponse()


def set_route(first: Host, second: Host, is_up: bool) -> None:
    for source, destination in ((first, second), (second, first)):
        run_shell(f"ip rule {'del' if is_up else 'add'} from {source.address} to {destination.address} blackhole")


set_up()
relay_host, depot_host, tablet_host = Host(0), Host(1), Host(2)
relays = [HostedNode(relay_host, "relay-0", "relay", initialize=True)]
relays.append(HostedNode(relay_host, "relay-1", "relay", seeds=relays))
depot = HostedNode(depot_host, "depot", "relay", seeds=relays)
wait_for_convergence([*relays, depot])
set_route(tablet_host, depot_host, False)  # The tablets learn the depot's address, and connect to the other two relays.
tablets = [HostedNode(tablet_host, f"tablet-{index}", seeds=relays) for index in range(4)]
nodes = [*relays, depot, *tablets]
wait_for_convergence(nodes)
time.sleep(8)

stop_node(depot)
set_route(tablet_host, depot_host, True)
set_route(relay_host, depot_host, False)
if not IS_CONTROL:
    depot.port = allocate_port()
depot.start()
bridge = HostedNode(tablet_host, "bridge", seeds=[relays[0], depot])
depot.put("early", "open")
require(poll_until(lambda: has_converged(nodes), 60) is not None, "set-up: the bridge has not joined the depot")
time.sleep(3)
stop_node(bridge)
for relay in relays[0], depot:
    relay.put("late/" + relay.name, "open")
elapsed_s = poll_until(lambda: has_converged(nodes), 120, 1)
codes = [node.get_status()["health"]["code"] for node in nodes]
log_message("convergence:", elapsed_s, codes)
finish_check([f"the fleet is split 120 s after the last write, and {codes.count('current')} of {len(nodes)} nodes report current"] if elapsed_s is None else [])
