#!/usr/bin/env python3
"""An idle tablet whose connections die silently must converge within 60 s after its link returns, without a report of the network change.

Five tablets on links of 5 Mbit/s are idle until they ping every 40 s. Just after a ping, the NAT drops all their mappings, and a relay imports 15,000 orders.
The links return 0 to 190 s later, so the tablets are before their next ping, in the first backoff, or in the offline rounds.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

OUTAGE_DURATIONS_S = [0, 42, 60, 170, 190]


def set_blackhole(action: str, port: int) -> None:
    """Adds or deletes the rules that discard all packets from and to port."""
    for direction in ("sport", "dport"):
        subprocess.run(["ip", "rule", action, "priority", "10", "ipproto", "tcp", direction, str(port), "blackhole"], check=True)


class MappedLink(Link):
    """Records the client's port of each connection."""

    def list_client_ports(self) -> set[int]:
        ports = set()
        for client in self.sockets[::2]:
            with contextlib.suppress(OSError):
                ports.add(client.getpeername()[1])
        return ports


subprocess.run("ip rule add priority 100 lookup local && ip rule del priority 0", shell=True, check=True)
relays = start_relays(2)
links = {duration_s: [MappedLink(relay, rate_bytes_per_s=625_000) for relay in relays] for duration_s in OUTAGE_DURATIONS_S}
tablets = {duration_s: Node(f"tablet-{duration_s}", peers=links[duration_s]) for duration_s in OUTAGE_DURATIONS_S}
relays[0].put("order/first", "open")
wait_for_convergence([*relays, *tablets.values()])
time.sleep(45)
byte_count = links[0][0].byte_count
wait_until(lambda: links[0][0].byte_count > byte_count, 60, "the answer to an idle ping")
with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as port_range:
    port_range.write("61000 65000")  # No later connection reuses a discarded port.
for link in [link for pair in links.values() for link in pair]:
    for port in [link.port, *link.list_client_ports()]:
        set_blackhole("add", port)
relays[0].import_chain(generate_orders(15_000, 1))

start_time, return_times, elapsed_s = time.monotonic(), {}, {}
while len(elapsed_s) < len(tablets) and time.monotonic() - start_time < max(OUTAGE_DURATIONS_S) + 65:
    for duration_s, tablet in tablets.items():
        if duration_s not in return_times and time.monotonic() - start_time >= duration_s:
            for link in links[duration_s]:
                set_blackhole("del", link.port)
            return_times[duration_s] = time.monotonic()
        if duration_s not in elapsed_s and has_converged([*relays, tablet]):
            require(duration_s in return_times, f"set-up: {tablet.name} converged during its outage")
            elapsed_s[duration_s] = time.monotonic() - return_times[duration_s]
            log_message(f"outage of {duration_s} s: convergence after {elapsed_s[duration_s]:.1f} s")
    time.sleep(0.25)
finish_check([f"no convergence 60 s after an outage of {duration_s} s" for duration_s in tablets if elapsed_s.get(duration_s, float("inf")) > 60])
