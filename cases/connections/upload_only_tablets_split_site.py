#!/usr/bin/env python3
"""Tablets in the sync mode `full` on one LAN without a relay must converge within 60 s, whatever the mode of the other tablets there.

Of 40 tablets at a depot, 36 are in `upload_only`, as an app in the background is. The relay is killed, and each of the other 4 writes.
Observed: links to upload-only tablets, which forward nothing, count towards the degree. The 4 tablets stop dialling before they have found each other.
With TEST_CONTROL=1 the 36 tablets are in the mode `off`.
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


set_up()
relay_host, site_host = Host(0), Host(1)
site_host.run_shell("ip link set wan multicast on")
relay = HostedNode(relay_host, "relay-0", "relay", initialize=True)
tablets = [HostedNode(site_host, f"tablet-{index}", seeds=[relay]) for index in range(40)]
wait_for_convergence([relay, *tablets])
full_tablets = tablets[:4]
for tablet in tablets[4:]:
    tablet.call("PUT", "/v1/sync-mode", json.dumps({"mode": "off" if IS_CONTROL else "upload_only"}).encode())

relay.kill()
time.sleep(20)
for tablet in full_tablets:
    tablet.put(f"order/{tablet.name}", "done")
elapsed_s = poll_until(lambda: has_converged(full_tablets), int(os.environ.get("TIMEOUT_S", 60)), 1)
log_message("convergence:", elapsed_s)
for tablet in full_tablets:
    log_message(describe_node(tablet), list_connected_peers(tablet))
finish_check(["the tablets in the mode full have not converged"] if elapsed_s is None else [])
