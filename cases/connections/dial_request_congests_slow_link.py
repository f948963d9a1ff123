#!/usr/bin/env python3
"""The route between two groups of 30 relays fails. A tablet on a link of 2 kB/s stays in reach of all relays, and is connected to two of one group.
Small writes must still cross its link within 60 s: the tablet must not fill the link with handshakes.

It needs root, for network namespaces. With TEST_CONTROL=1 the route between the relays stays up.
Observed: each dial request names all 30 relays of the other group, and the tablet starts those handshakes at once, every 30 s.
"""
import os, sys
from collections.abc import Sequence
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
import fleet
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
GROUP_SIZE, WRITE_DURATION_S, TIMEOUT_S = 30, 90, 60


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
relay_hosts, tablet_host, bridge_host = [Host(0), Host(1)], Host(2), Host(3)
relays = [HostedNode(relay_hosts[0], "relay-0", "relay", initialize=True)]
for index in range(1, 2 * GROUP_SIZE):
    relays.append(HostedNode(relay_hosts[index // GROUP_SIZE], f"relay-{index}", "relay", seeds=relays[:1]))
wait_for_convergence(relays)
tablet = HostedNode(tablet_host, "slow-tablet", seeds=relays[:2])
bridge = HostedNode(bridge_host, "fast-tablet", seeds=[relays[0], relays[-1]])
wait_for_convergence([relays[0], tablet, bridge])
time.sleep(5)
# A cellular link has no ARP, whose probes would time out in the queue.
run_shell(f"ip link set wan{tablet_host.index} address 02:00:00:00:00:01 arp off")
tablet_host.run_shell("ip link set wan address 02:00:00:00:00:01 arp off")
qdisc = "root tbf rate 16kbit burst 1600 limit 64000"
run_shell(f"tc qdisc add dev wan{tablet_host.index} {qdisc}")
tablet_host.run_shell(f"tc qdisc add dev wan {qdisc}")
# The script's API calls take a second link, which has no rate limit.
run_shell(f"ip link add name api type veth peer name api netns {tablet_host.holder.pid} && ip addr add 10.1.0.1/24 dev api && ip link set api up"
          f" && ip route add {tablet_host.address} via 10.1.0.2 src 10.1.0.1 table 9 && ip rule add iif lo to {tablet_host.address} table 9")
tablet_host.run_shell("ip addr add 10.1.0.2/24 dev api && ip link set api multicast off up")
if not IS_CONTROL:
    set_route(*relay_hosts, is_up=False)

start_time, pending, latencies, write_count = time.monotonic(), {}, [], 0
while (pending or time.monotonic() - start_time < WRITE_DURATION_S) and max(latencies, default=0) <= TIMEOUT_S:
    if 5 * write_count < time.monotonic() - start_time < WRITE_DURATION_S:
        writer, reader = (tablet, relays[0]) if write_count % 2 else (relays[0], tablet)
        writer.put(f"order/{write_count}", "done")
        pending[f"order/{write_count}"], write_count = (reader, time.monotonic()), write_count + 1
    for key, (reader, write_time) in list(pending.items()):
        if (elapsed_s := time.monotonic() - write_time) > TIMEOUT_S + 1 or reader.get(key)[0] == 200:
            latencies.append(round(elapsed_s))
            del pending[key]
    time.sleep(1)
log_message("latencies:", latencies, "uplink:", tablet_host.run_shell("tc -s qdisc show dev wan").splitlines()[1], describe_node(tablet))
finish_check([f"a small write has not crossed the tablet's link in {TIMEOUT_S} s"] if max(latencies) > TIMEOUT_S else [])
