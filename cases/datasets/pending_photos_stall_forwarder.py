#!/usr/bin/env python3
"""A forwarder follows "north/". A tablet uploads the references of 44 photos over a slow link, and loses its connection before their content.
The office then writes another order.

Expected: that write reaches "north" within 60 s. A key whose content is unavailable must not delay the others.
TEST_CONTROL=1 lets the tablet upload the content first.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from fleet import _processes

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


def describe_dataset(name, relays, ports={}):
    """Runs "fleet dataset" against relays[0]. ports overrides the peer port of a relay, by name."""
    flags = [text for relay in relays for text in ("--relay", f"{relay.name}=127.0.0.1:{ports.get(relay.name, relay.port)}")]
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name, *flags)


with set_up_phase():
    relay, = start_relays(1)
    tablet = Node("van-1", peers=[relay])
    describe_dataset("north", [relay])
    wait_for_convergence([relay, tablet])
    forwarder = subprocess.Popen([BINARY, "forward", "--data", relay.data_directory, "--prefix", "north/", "--to", "north"],
                                 env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    _processes.append(forwarder)
    require(forwarder.stdout.readline().startswith("copied"), "the forwarder has not copied the keys")
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
    for number in range(44):
        tablet.call("PUT", f"/v1/attachments/north/orders/{number:02d}/photo.jpg", os.urandom(500_000))
    stop_node(tablet)


class SlowUplink(Link):
    """Caps the rate from the tablet to the relay."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


with set_up_phase():
    tablet.peers = [SlowUplink(relay, None if IS_CONTROL else 50_000).port]
    tablet.start()
    tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
    wait_for_convergence([relay, tablet])
    if IS_CONTROL:
        run_cli("status", "--data", tablet.data_directory, "--until-current")
    tablet.kill()

time.sleep(2)
relay.put("north/orders/urgent", "assigned")
delay_s = poll_until(lambda: relay.send("GET", "/v1/datasets/north/kv/north/orders/urgent")[0] == 200, 110)
print(f"observed a delay of {'over 110' if delay_s is None else round(delay_s, 1)} s until an unrelated edit is in north, expected at most 60 s")
sys.exit(1 if delay_s is None or delay_s > 60 else 0)
