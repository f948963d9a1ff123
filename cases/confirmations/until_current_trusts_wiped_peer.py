#!/usr/bin/env python3
"""`dagkv status --until-current` must succeed only when a peer has all writes of the device, also if the peer that confirmed them was wiped since.

Two cases, in each of which a tablet uploads 40 writes of 50 kB at 100 kB/s and is wiped as soon as the command succeeds:
- The only relay had confirmed the writes, and was then replaced by a start on an empty directory.
- Another tablet at a site had confirmed them, and was wiped after its own `--until-current` had succeeded.
Observed: the command succeeds at once, health is `current`, unreplicated_blocks is 0 in the status and the fleet view, and the writes are lost.
With TEST_CONTROL=1 no peer confirms the writes before the upload.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
WRITE_COUNT, VALUE_BYTES, UPLOAD_BYTES_PER_S = 40, 50_000, 100_000


class UploadLimitedLink(Link):
    """Applies rate_bytes_per_s to the bytes that the dialling node sends."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def write_photos(tablet):
    for index in range(WRITE_COUNT):
        tablet.call("PUT", f"/v1/kv/{tablet.name}/{index}", make_random_text(VALUE_BYTES).encode())


def wipe_when_current(tablet, relay):
    """Returns the faults."""
    start_time = time.monotonic()
    output = run_cli("status", "--data", tablet.data_directory, "--until-current").splitlines()[0]
    devices = {device["name"]: device for device in map(json.loads, relay.send("GET", "/v1/fleet")[1].splitlines())}
    log_message(f"after {time.monotonic() - start_time:.1f} s: {output} Fleet view: {devices.get(tablet.name)}")
    time.sleep(8)  # Longer than the 5 s for which a backlog counts as in flight.
    log_message(describe_node(tablet))
    wipe_node(tablet)
    time.sleep(10)
    lost_count = sum(relay.get(f"{tablet.name}/{index}")[0] != 200 for index in range(WRITE_COUNT))
    log_message(describe_node(relay))
    return [f"--until-current succeeded on {tablet.name}, and its wipe lost {lost_count} of {WRITE_COUNT} acknowledged writes"] if lost_count else []


def check_replaced_relay(relay):
    link = UploadLimitedLink(relay)
    tablet, other_link = Node("tablet-of-replaced-relay", peers=[link]), Link(relay)
    other = Node("offline-tablet", peers=[other_link])
    wait_for_convergence([relay, tablet, other])
    other_link.set_enabled(False)
    link.set_enabled(not IS_CONTROL)
    write_photos(tablet)
    if not IS_CONTROL:
        wait_until(lambda: tablet.get_status()["unreplicated_blocks"] == 0, 30, "set-up: confirmation by the relay")
    link.set_enabled(False)
    wipe_node(relay)
    relay.start()
    other_link.set_enabled(True)
    link.rate = UPLOAD_BYTES_PER_S
    poll_until(lambda: relay.get_status()["state"] == "ready", 15)
    link.set_enabled(True)
    return wipe_when_current(tablet, relay)


def check_wiped_site_tablet(relay):
    writer_link, neighbour_link = UploadLimitedLink(relay, UPLOAD_BYTES_PER_S), Link(relay)
    writer = Node("site-writer", peers=[writer_link])
    neighbour = Node("site-neighbour", peers=[neighbour_link, writer])
    wait_for_convergence([relay, writer, neighbour])
    writer_link.set_enabled(False), neighbour_link.set_enabled(False)
    if IS_CONTROL:
        wipe_node(neighbour)
    write_photos(writer)
    if not IS_CONTROL:
        wait_until(lambda: writer.get_status()["unreplicated_blocks"] == 0, 30, "set-up: confirmation by the neighbour")
        command = [BINARY, "status", "--data", neighbour.data_directory, "--until-current"]
        with contextlib.suppress(subprocess.TimeoutExpired):  # A release may refuse to succeed without a relay.
            log_message(subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=10).stdout.partition("\n")[0])
        wipe_node(neighbour)
    writer_link.set_enabled(True)
    return wipe_when_current(writer, relay)


[relay] = start_relays(1)
finish_check(check_wiped_site_tablet(relay) + check_replaced_relay(relay))
