#!/usr/bin/env python3
"""Two tablets without a relay on one LAN must converge within 60 s, also if they have heard of each other and of other tablets before.

44 tablets at a depot learn each other's addresses by mDNS while their relay is down. The relay returns. Then 32 tablets are shut down, and the
other 12 have no network for 150 s, and write. They return to the LAN, which has no uplink. Each pair is a separate trial, on its own switch.
Observed: a tablet does not dial a known address that answers by mDNS. It tries all known addresses in turn, about 3 per round of 10 to 20 s.
With TEST_CONTROL=1 the relay's outage is left out, so the addresses are new.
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


PAIR_COUNT, OTHER_TABLET_COUNT, OFFLINE_S = 6, 32, 150
DEFAULT_LISTENER = ["--listen=:0"]


def wait_for_set_up(predicate, description):
    require(poll_until(predicate, 60) is not None, f"set-up: timeout: {description}")


set_up()
relay_host, other_host, *hosts = [Host(index) for index in range(2 + 2 * PAIR_COUNT)]
for switch in ["depot", *(f"trial{index}" for index in range(PAIR_COUNT))]:
    run_shell(f"ip link add name {switch} type bridge mcast_snooping 0 && ip link set dev {switch} up")
for host in [other_host, *hosts]:
    run_shell(f"ip link add name lan{host.index} type veth peer name lan netns {host.holder.pid} && ip link set lan{host.index} master depot up")
    host.run_shell(f"ip addr add 192.168.1.{host.index}/24 dev lan && ip link set lan up")
relay = HostedNode(relay_host, "relay-0", "relay", initialize=True)
tablets = [HostedNode(host, f"tablet-{host.index}", seeds=[relay], flags=DEFAULT_LISTENER) for host in hosts]
others = [HostedNode(other_host, f"other-{index}", seeds=[relay], flags=DEFAULT_LISTENER) for index in range(OTHER_TABLET_COUNT)]
wait_for_convergence([relay, *tablets, *others])

if not IS_CONTROL:
    relay.kill()
    time.sleep(6)
    for other in others:  # A restarted tablet listens on a new port.
        other.kill()
        other.start()
    time.sleep(14)
    relay.start()
    wait_for_set_up(lambda: all(list_connected_peers(tablet) == ["relay-0"] for tablet in tablets), "return to the relay")
    time.sleep(3)

for host in hosts:
    run_shell(f"ip link set lan{host.index} nomaster")
for node in [relay, *others]:
    node.kill()
for tablet in tablets:
    tablet.put(f"order/{tablet.name}", "done")
time.sleep(OFFLINE_S)

for index, host in enumerate(hosts):
    run_shell(f"ip link set lan{host.index} master trial{index // 2}")
start_time, elapsed_by_pair = time.monotonic(), {}
while len(elapsed_by_pair) < PAIR_COUNT and time.monotonic() - start_time < int(os.environ.get("TIMEOUT_S", 60)):
    for index in set(range(PAIR_COUNT)) - set(elapsed_by_pair):
        if has_converged(tablets[2 * index:2 * index + 2]):
            elapsed_by_pair[index] = round(time.monotonic() - start_time, 1)
    time.sleep(0.5)
log_message("seconds to convergence:", sorted(elapsed_by_pair.values()))
late_count = PAIR_COUNT - sum(elapsed_s <= 60 for elapsed_s in elapsed_by_pair.values())
finish_check([f"{late_count} of {PAIR_COUNT} pairs of tablets on one LAN have not converged within 60 s"] if late_count else [])
