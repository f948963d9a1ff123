#!/usr/bin/env python3
"""A wiped tablet must not read backwards while a neighbour, which has been connected to the same relay all the time, uploads its earlier writes at 40 kbit/s.

The neighbour gets those writes one by one, and forwards them as they come. The wipe follows the last write by 5 s. TEST_CONTROL=1 does not limit the uplink.
"""
from collections.abc import Callable
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
import fleet
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))


def run_shell(command: str) -> None:
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    require(result.returncode == 0, f"set-up: {command!r} failed: {result.stderr.strip()}")


class HostedNode(Node):
    """A tablet in its own network namespace. Its interface wan leads to the relay, and lan carries the API and the site's traffic."""

    def __init__(self, name: str, relay: Node) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
        fleet._processes.append(holder)
        holder.stdout.readline()
        enter = f"nsenter --target {holder.pid} --net"
        for index, interface in enumerate(["wan", "lan"]):
            run_shell(f"ip link add name host-{interface} type veth peer name {interface} netns {holder.pid} && ip addr add 10.0.{index}.1/24 dev host-{interface}"
                      f" && ip link set host-{interface} up && {enter} sh -c 'ip addr add 10.0.{index}.2/24 dev {interface} && ip link set {interface} up'")
        if not IS_CONTROL:
            run_shell(f"{enter} tc qdisc add dev wan root tbf rate 40kbit burst 4k latency 500ms")
        with open(binary := f"{WORK_DIRECTORY}/dagkv-host", "w") as wrapper:
            wrapper.write(f'#!/bin/sh\nexec {enter} {BINARY} "$@"\n')
        os.chmod(binary, 0o755)
        super().__init__(name, peers=[relay], binary=binary, listen_host="10.0.1.2", peer_host="10.0.0.1", autostart=False)
        self.flags = [f"--api=10.0.1.2:{self.api_port}"]
        self.start()

    def open_response(self, method: str, path: str, body: bytes | None = None, token: str = TOKEN) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection("10.0.1.2", self.api_port, timeout=60)
        connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Connection": "close"})
        return connection.getresponse()


def wait_for_set_up(predicate: Callable[[], bool], description: str) -> None:
    require(poll_until(predicate, 60) is not None, f"set-up: timeout: {description}")


relay = start_relays(1, listen_host="")[0]
neighbour, relay_link = HostedNode("neighbour", relay), Link(relay)
writer = Node("writer", peers=[relay_link], flags=[f"--peer=10.0.1.2:{neighbour.port}"])
relay.put("order/1", "open")
wait_for_convergence([relay, writer, neighbour])
time.sleep(5)
relay_link.set_enabled(False)
time.sleep(3)
for index in range(20):
    writer.call("PUT", f"/v1/kv/photo/{index}", os.urandom(20_000))
    time.sleep(0.3)
writer.put("order/1", "done")
wait_for_set_up(lambda: neighbour.get("order/1")[1] == "done", "the copy on neighbour")
time.sleep(5)
wipe_node(writer)
writer.flags = []  # The tablet has left the site.
relay_link.set_enabled(True)
writer.start()
elapsed_s = poll_until(lambda: writer.get("order/1")[0] == 200, 110, 0.05)
value = writer.get("order/1")[1]
log_message(f"ready after {elapsed_s} s with order/1 = {value!r};", describe_node(relay))
require(value is not None, "set-up: writer is not ready")
finish_check([] if value == "done" else [f"writer had shown 'done', and returns {value!r} while neighbour uploads that write to its relay"])
