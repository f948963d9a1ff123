#!/usr/bin/env python3
"""Two groups of tablets without a relay must converge within 60 s after a partition of their LAN heals.

Two groups of 12 tablets are apart for 3 minutes. For 25 s near the end mDNS passes and TCP does not, so each knows the other's addresses without having been connected to them.
An earlier relay outage on the whole LAN has the same effect, but then the partition must last about 15 minutes.
Observed: the groups never dial each other, and all tablets report `current`. mDNS dials only new addresses, and a tablet with more than 7 links adds no random one.
With TEST_CONTROL=1 mDNS and TCP return together.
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


GROUP_SIZE = 12

set_up()
relay_host, *site_hosts = [Host(index) for index in range(3)]
run_shell("ip link add name switch type bridge mcast_snooping 0 && ip link set switch up")
for host in site_hosts:
    run_shell(f"ip link add name lan{host.index} type veth peer name lan netns {host.holder.pid} && ip link set lan{host.index} up")
    host.run_shell(f"ip addr add 192.168.1.{host.index}/24 dev lan && ip link set lan up")
relay = HostedNode(relay_host, "relay-0", "relay", initialize=True)
groups = [[HostedNode(host, f"tablet-{host.index}-{index}", seeds=[relay]) for index in range(GROUP_SIZE)] for host in site_hosts]
tablets = groups[0] + groups[1]
wait_for_convergence([relay, *tablets])

relay.kill()
for index, group in enumerate(groups):
    group[0].put(f"order/{index}", "done")
time.sleep(145)
require(all(map(has_converged, groups)), "set-up: a group has not converged")
if not IS_CONTROL:
    site_hosts[0].run_shell("ip rule add to 192.168.1.2 ipproto tcp blackhole")
run_shell("ip link set lan1 master switch && ip link set lan2 master switch")
if not IS_CONTROL:
    time.sleep(25)
    run_shell("ip link set lan2 nomaster")
    time.sleep(6)  # The pending dials time out.
    site_hosts[0].run_shell("ip rule del to 192.168.1.2 ipproto tcp blackhole")
    run_shell("ip link set lan2 master switch")
site_hosts[0].run_shell(f'{sys.executable} -c "import socket, time; time.sleep(3); socket.create_connection((\\"192.168.1.2\\", {groups[1][0].port}), 5)"')
log_message("the LAN has healed; peer counts:", [len(list_connected_peers(tablet)) for tablet in tablets])
elapsed_s = poll_until(lambda: has_converged(tablets), 60, 1)
codes = [tablet.get_status()["health"]["code"] for tablet in tablets]
log_message("convergence:", elapsed_s)
finish_check([f"the groups have not converged 60 s after the LAN healed, and {codes.count('current')} of {len(tablets)} tablets report current"] if elapsed_s is None else [])
