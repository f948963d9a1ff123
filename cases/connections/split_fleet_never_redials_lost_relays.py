#!/usr/bin/env python3
"""A fleet must converge within 60 s once its tablets reach all relays, also while two groups of relays cannot reach each other.

A region with 2 relays and 16 tablets is cut off from the other 2 relays and 16 tablets for 45 s. Then the tablets' network heals, and the relays' link stays down.
Observed: each tablet has replaced its lost relay by one of its own side, and never dials the other side again. The fleet stays split, and every node reports `current`.
With TEST_CONTROL=1 only the relays' link fails. The tablets then carry the writes between the two sides.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
import fleet
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def run_shell(command):
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    require(result.returncode == 0, f"set-up: {command!r} failed: {result.stderr.strip()}")
    return result.stdout


class Host:
    """A network namespace with the address 10.0.INDEX.2, routed through the namespace of this script."""

    def __init__(self, index):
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

    def run_shell(self, command):
        return run_shell(f"nsenter --target {self.holder.pid} --net sh -c '{command}'")


class HostedNode(Node):
    """A node with discovery and mDNS on, as by default, that listens on all addresses of host."""

    def __init__(self, host, name, role="tablet", seeds=(), flags=(), **options):
        self.host = host
        super().__init__(name, role, discovery=True, binary=host.binary, listen_host="", autostart=False, **options)
        self.flags = ["--mdns=true", f"--api={host.address}:{self.api_port}", *(f"--peer={seed.host.address}:{seed.port}" for seed in seeds), *flags]
        self.start()

    def open_response(self, method, path, body=None, token=TOKEN):
        connection = http.client.HTTPConnection(self.host.address, self.api_port, timeout=60)
        connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Connection": "close"})
        return connection.getresponse()


def list_connected_peers(node):
    return sorted(peer["name"] for peer in node.get_status()["peers"] if peer["connected"])


def set_route(first, second, is_up):
    for source, destination in ((first, second), (second, first)):
        run_shell(f"ip rule {'del' if is_up else 'add'} from {source.address} to {destination.address} blackhole")


set_up()
relay_hosts, tablet_hosts = [Host(0), Host(1)], [Host(2), Host(3)]
relays = [HostedNode(relay_hosts[0], "relay-0", "relay", initialize=True)]
for index in range(1, 4):
    relays.append(HostedNode(relay_hosts[index % 2], f"relay-{index}", "relay", seeds=relays[:2]))
tablets = [HostedNode(tablet_hosts[index % 2], f"tablet-{index}", seeds=relays[:2]) for index in range(32)]
nodes = relays + tablets
wait_for_convergence(nodes)
time.sleep(20)

tablet_routes = [] if IS_CONTROL else [(tablet_hosts[0], relay_hosts[1]), (tablet_hosts[1], relay_hosts[0])]
for first, second in [relay_hosts, *tablet_routes]:
    set_route(first, second, False)
for index in range(45):
    relays[index % 2].put(f"order/{index}", "open")
    time.sleep(1)
for first, second in tablet_routes:
    set_route(first, second, True)
elapsed_s = poll_until(lambda: has_converged(nodes), int(os.environ.get("TIMEOUT_S", 60)), 1)
codes = [node.get_status()["health"]["code"] for node in nodes]
log_message("convergence:", elapsed_s)
finish_check([f"the fleet is still split, and {codes.count('current')} of {len(nodes)} nodes report current"] if elapsed_s is None else [])
