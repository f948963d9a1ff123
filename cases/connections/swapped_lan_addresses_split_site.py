#!/usr/bin/env python3
"""Two tablets without a relay meet on three networks. On the second, each gets the address that the other had on the first, as when they take turns as the
hotspot, or join in another order. On the third they have their first addresses again. They must find each other by mDNS and converge within 60 s each time.

Observed: each has dialled itself on the second network, and never dials that address again. With TEST_CONTROL=1 the second network has two other addresses.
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


def create_site(hosts):
    run_shell("ip link add name switch type bridge mcast_snooping 0 && ip link set switch up")
    for host in hosts:
        run_shell(f"ip link add name lan{host.index} type veth peer name lan netns {host.holder.pid} && ip link set lan{host.index} master switch up")
        host.run_shell("ip link set lan up")


def remove_uplink(node):
    """Leaves only the route to this script, for the API."""
    node.host.run_shell("ip route del default")


def assign_addresses(host_numbers):
    """Takes each node off the LAN for 3 s, and then gives it the address 192.168.1.NUMBER. The node is told of both changes."""
    for node in host_numbers:
        node.host.run_shell("ip addr flush dev lan && ip neigh flush dev lan")
        node.call("POST", "/v1/network-changed")
    time.sleep(3)
    for node, number in host_numbers.items():
        node.host.run_shell(f"ip addr add 192.168.1.{number}/24 dev lan")
    for node in host_numbers:
        node.call("POST", "/v1/network-changed")


set_up()
relay_host, *site_hosts = [Host(index) for index in range(3)]
create_site(site_hosts)
relay = HostedNode(relay_host, "relay-0", "relay", initialize=True)
tablets = [HostedNode(host, f"tablet-{host.index}", seeds=[relay], flags=["--listen=:7420"]) for host in site_hosts]
wait_for_convergence([relay, *tablets])
for tablet in tablets:
    remove_uplink(tablet)

for visit, numbers in enumerate([(1, 2), (3, 4) if IS_CONTROL else (2, 1), (1, 2)]):
    assign_addresses(dict(zip(tablets, numbers)))
    for tablet in tablets:
        tablet.put(f"order/{visit}/{tablet.name}", "done")
    elapsed_s = poll_until(lambda: has_converged(tablets), 60)
    log_message("addresses:", numbers, "convergence:", elapsed_s, "peers:", [list_connected_peers(tablet) for tablet in tablets])
    require(elapsed_s is not None or visit == 2, f"set-up: no convergence on network {visit}")
    time.sleep(5)
site_hosts[0].run_shell(f'{sys.executable} -c "import socket; socket.create_connection((\\"192.168.1.2\\", 7420), 5)"')
log_message(*map(describe_node, tablets))
finish_check(["two tablets on one LAN have not connected within 60 s, although TCP and mDNS pass"] if elapsed_s is None else [])
