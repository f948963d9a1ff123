#!/usr/bin/env python3
"""Two groups of relays cannot reach each other, and every tablet reaches both. The fleet must converge within 60 s after the tablets that joined the groups are switched off.

The groups are apart for 45 s, the network of eight tablets heals, and the fleet rejoins through them. Four spare tablets have only ever reached their own group.
Their network heals later, and the eight then stop. With TEST_CONTROL=1 the spare tablets stop instead.
Observed: no spare tablet dials the other group. The fleet stays split, and every node reports `current`.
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
relay_hosts, tablet_hosts, spare_hosts = [Host(0), Host(1)], [Host(2), Host(3)], [Host(4), Host(5)]
relays = [HostedNode(relay_hosts[0], "relay-0", "relay", initialize=True)]
for index in range(1, 4):
    relays.append(HostedNode(relay_hosts[index % 2], f"relay-{index}", "relay", seeds=relays[:2]))
tablets = [HostedNode(tablet_hosts[index % 2], f"tablet-{index}", seeds=relays[:2]) for index in range(8)]
nodes = relays + tablets
wait_for_convergence(nodes)
time.sleep(5)

tablet_routes = [(tablet_hosts[0], relay_hosts[1]), (tablet_hosts[1], relay_hosts[0])]
spare_routes = [(spare_hosts[0], relay_hosts[1]), (spare_hosts[1], relay_hosts[0])]
for first, second in [relay_hosts, *tablet_routes, *spare_routes]:
    set_route(first, second, False)
spares = [HostedNode(spare_hosts[index % 2], f"spare-{index}", seeds=relays[:2]) for index in range(4)]
nodes += spares
for index in range(45):
    relays[index % 2].put(f"order/{index}", "open")
    time.sleep(1)
for first, second in tablet_routes:
    set_route(first, second, True)
wait_for_convergence(nodes)

for first, second in spare_routes:
    set_route(first, second, True)
for tablet in spares if IS_CONTROL else tablets:
    stop_node(tablet)
    nodes.remove(tablet)
for relay in relays[:2]:
    relay.put("late/" + relay.name, "open")
elapsed_s = poll_until(lambda: has_converged(nodes), 65, 1)
codes = [node.get_status()["health"]["code"] for node in nodes]
log_message("convergence:", elapsed_s)
finish_check([f"the fleet is split 65 s after the last write, and {codes.count('current')} of {len(nodes)} nodes report current"] if elapsed_s is None else [])
