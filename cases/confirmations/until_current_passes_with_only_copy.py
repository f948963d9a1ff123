#!/usr/bin/env python3
"""The relay is restored from a backup, so a tablet holds the only copy of its own later writes. The operator then runs
`dagkv status --until-current` on the tablet, and wipes it once that succeeds. The command must succeed only when a peer has all
of the tablet's writes, so the relay must end with every one. Default settings, and an uplink of 1 Mbit/s.

TEST_CONTROL=1 restarts the relay without the restore."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
WRITE_COUNT, VALUE_BYTES, UPLINK_BYTES_PER_S = 100, 20_000, 125_000


class UplinkLimitedLink(Link):
    """Applies the rate limit to the bytes that the dialling node sends."""

    def _forward(self, source, sink, downstream):
        super()._forward(source, sink, not downstream)


def count_reports(node):
    status, content, _ = node.send("GET", "/v1/kv?prefix=report/")
    return len(content.splitlines()) if status == 200 else 0


relay, = start_relays(1)
link = UplinkLimitedLink(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
backup_file = f"{WORK_DIRECTORY}/relay.tar"
run_cli("backup", "--data", relay.data_directory, backup_file)
for index in range(WRITE_COUNT):
    tablet.call("PUT", f"/v1/kv/report/{index}?wait=relay", make_random_text(VALUE_BYTES).encode())
time.sleep(2)

stop_node(relay)
link.rate = UPLINK_BYTES_PER_S
if not IS_CONTROL:
    shutil.rmtree(relay.data_directory)
    run_cli("restore", "--data", relay.data_directory, backup_file)
relay.start()
log_message(run_cli("status", "--until-current", "--data", tablet.data_directory).splitlines()[0])
log_message(describe_node(tablet))
log_message(describe_node(relay))
wipe_node(tablet)
tablet.start()
poll_until(lambda: has_converged([relay, tablet]), 60)
for node in (relay, tablet):
    log_message(describe_node(node))
report_count = count_reports(relay)
finish_check([f"`status --until-current` succeeded on the tablet, and after its wipe the fleet has {report_count} of its writes, expected {WRITE_COUNT}"]
             if report_count != WRITE_COUNT else [])
