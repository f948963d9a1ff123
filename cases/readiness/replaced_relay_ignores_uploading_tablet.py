#!/usr/bin/env python3
"""A replaced relay must not read backwards while the tablet that remembers it, and holds the write, is connected to the other relays.

A depot is cut off. Its tablet saves photos, and sets an order to "done" with ?wait=relay. The depot's relay shows that, and then loses its disk.
The network heals, the tablet moves to two other relays and uploads at 200 kB/s, and the depot's relay starts on an empty directory.
Observed: the relay is ready after 2.6 s with under a third of the blocks that it had shown, and returns "open".
With TEST_CONTROL=1 the relay starts after the upload.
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


def wait_for_set_up(predicate, description):
    require(poll_until(predicate, 60) is not None, f"set-up: timeout: {description}")


def set_depot_uplink(is_up):
    for source in (depot_host, tablet_host):
        for destination in other_hosts:
            run_shell(f"ip rule {'del' if is_up else 'add'} from {source.address} to {destination.address} blackhole")


set_up()
*other_hosts, depot_host, tablet_host = [Host(index) for index in range(5)]
tablet_host.run_shell("tc qdisc add dev wan root tbf rate 1600kbit burst 10k latency 200ms")
relays = [HostedNode(other_hosts[0], "relay-0", "relay", initialize=True)]
for host in [*other_hosts[1:], depot_host]:
    relays.append(HostedNode(host, f"relay-{host.index}", "relay", seeds=relays[:2]))
depot_relay, tablet = relays[-1], HostedNode(tablet_host, "tablet", seeds=relays[:2])
relays[0].put("order/1", "open")
wait_for_convergence([*relays, tablet])
time.sleep(5)

set_depot_uplink(False)
wait_for_set_up(lambda: list_connected_peers(tablet) == [depot_relay.name], "the move to the depot's relay")
for index in range(80):
    tablet.put(f"photo/{index}", make_random_text(50_000))
tablet.call("PUT", "/v1/kv/order/1?wait=relay", b"done")
require(depot_relay.get("order/1")[1] == "done", "set-up: the depot's relay lacks the write")
time.sleep(3)
wipe_node(depot_relay)

set_depot_uplink(True)
wait_for_set_up(lambda: len(list_connected_peers(tablet)) == 2 and relays[0].get("photo/0")[0] == 200, "the start of the upload")
if IS_CONTROL:
    wait_for_set_up(lambda: relays[0].get("order/1")[1] == "done", "the end of the upload")
depot_relay.start()
elapsed_s = poll_until(lambda: depot_relay.get("order/1")[0] == 200, 60, 0.05)
value = depot_relay.get("order/1")[1]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(depot_relay))
finish_check([f"{depot_relay.name} had shown 'done', and returns {value!r} while the tablet is connected to {list_connected_peers(tablet)}"] if value != "done" else [])
