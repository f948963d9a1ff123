#!/usr/bin/env python3
"""A wiped tablet must not read backwards while a tablet that remembers it, and holds its writes, is on its LAN and connected to the same relay.

At a site without an uplink, `writer` saves photos and sets an order to "done". `neighbour` gets them, and `writer` is wiped.
The uplink returns. `neighbour` connects to the relay and uploads at 100 kB/s. `writer` starts on an empty directory.
Observed: `writer` is ready at once, and returns "open". It waits only for what the relay has merged, and does not ask `neighbour`.
With TEST_CONTROL=1 `neighbour` is also a seed of `writer`.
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


set_up()
relay_host, writer_host, neighbour_host = [Host(index) for index in range(3)]
run_shell("ip link add name switch type bridge mcast_snooping 0 && ip link set switch up")
for host in (writer_host, neighbour_host):
    run_shell(f"ip link add name lan{host.index} type veth peer name lan netns {host.holder.pid} && ip link set lan{host.index} master switch up")
    host.run_shell(f"ip addr add 192.168.1.{host.index}/24 dev lan && ip link set lan up && tc qdisc add dev wan root tbf rate 800kbit burst 10k latency 200ms")
relay = HostedNode(relay_host, "relay-0", "relay", initialize=True)
writer, neighbour = HostedNode(writer_host, "writer", seeds=[relay]), HostedNode(neighbour_host, "neighbour", seeds=[relay])
relay.put("order/1", "open")
wait_for_convergence([relay, writer, neighbour])
time.sleep(5)

run_shell("ip rule add iif wan0 blackhole")
wait_for_set_up(lambda: list_connected_peers(writer) == ["neighbour"] and list_connected_peers(neighbour) == ["writer"], "the site's connection")
for index in range(40):
    writer.put(f"photo/{index}", make_random_text(50_000))
writer.put("order/1", "done")
wait_for_set_up(lambda: neighbour.get("order/1")[1] == "done", "the copy on neighbour")
time.sleep(3)
wipe_node(writer)

run_shell("ip rule del iif wan0 blackhole")
wait_for_set_up(lambda: relay.get("photo/0")[0] == 200, "the start of the upload")
if IS_CONTROL:
    writer.flags.append(f"--peer=192.168.1.{neighbour_host.index}:{neighbour.port}")
writer.start()
elapsed_s = poll_until(lambda: writer.get("order/1")[0] == 200, 60, 0.05)
value = writer.get("order/1")[1]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(writer))
finish_check([f"writer had shown 'done', and returns {value!r} while neighbour is connected to its relay"] if value != "done" else [])
