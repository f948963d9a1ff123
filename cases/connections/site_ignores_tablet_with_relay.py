#!/usr/bin/env python3
"""The writes of a site's tablets must reach the relay within 60 s if one tablet on their LAN has a relay connection.

Five tablets share a LAN. Four lose their cellular link, and the fifth keeps it. The relay and one of the four then write.
Observed: a node with a relay answers no mDNS query, so the four never find the fifth. They sync only with each other, and report `current` with no unreplicated write.
With TEST_CONTROL=1 the fifth tablet loses its link too, for a few seconds. It then carries the site's writes in both directions.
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


def set_uplink(host, is_up):
    run_shell(f"ip rule {'del' if is_up else 'add'} from {host.address} to {relay_host.address} blackhole")


set_up()
relay_host, gateway_host, site_host = [Host(index) for index in range(3)]
run_shell("ip link add name switch type bridge mcast_snooping 0 && ip link set switch up")
for host in (gateway_host, site_host):
    run_shell(f"ip link add name lan{host.index} type veth peer name lan netns {host.holder.pid} && ip link set lan{host.index} master switch up")
    host.run_shell(f"ip addr add 192.168.1.{host.index}/24 dev lan && ip link set lan up")
relay = HostedNode(relay_host, "relay-0", "relay", initialize=True)
gateway = HostedNode(gateway_host, "gateway", seeds=[relay])
tablets = [HostedNode(site_host, f"tablet-{index}", seeds=[relay]) for index in range(4)]
wait_for_convergence([relay, gateway, *tablets])

set_uplink(site_host, False)
if IS_CONTROL:
    set_uplink(gateway_host, False)
time.sleep(15)
if IS_CONTROL:
    set_uplink(gateway_host, True)
require(not any("relay-0" in list_connected_peers(tablet) for tablet in tablets), "set-up: a tablet still has its relay")
relay.put("order/1", "assigned")
tablets[0].put("order/2", "done")
elapsed_s = poll_until(lambda: has_converged([relay, gateway, *tablets]), int(os.environ.get("TIMEOUT_S", 60)))
log_message("convergence:", elapsed_s, {node.name: list_connected_peers(node) for node in (gateway, tablets[0])})
finish_check([f"the site has not converged with the relay: {describe_node(tablets[0])}"] if elapsed_s is None else [])
