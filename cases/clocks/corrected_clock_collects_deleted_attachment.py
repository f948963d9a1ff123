#!/usr/bin/env python3
"""A tablet deletes a photo by mistake. The only relay then reboots with its clock 60 days behind, and NTP corrects the clock seconds later.
All settings are the defaults.

Expected: the relay keeps the unreferenced content for 30 days, so a revert of the delete in the same minute restores the photo.
TEST_CONTROL=1 reboots the relay with the correct clock.
"""
import os, pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from clocks import create_clock_launcher, set_clock_offset
from faults import *

CLOCK_OFFSET_S = 0 if os.environ.get("TEST_CONTROL") == "1" else -60 * 86400
KEY, CONTENT = "orders/1/fan.jpg", os.urandom(90000)


def read_marks():
    """Returns the content of the files in which the relay records since when each attachment has had no reference."""
    return [pathlib.Path(path).read_bytes() for path in glob.glob(f"{relay.data_directory}/*/UNREFERENCED")]


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
relay.call("PUT", f"/v1/attachments/{KEY}", CONTENT)
file_pattern = f"{relay.data_directory}/*/{json.loads(relay.get(KEY)[1]).split(':')[1]}"
wait_for_convergence([relay, tablet])
tablet.call("DELETE", f"/v1/kv/{KEY}?wait=relay")
require(glob.glob(file_pattern), "set-up: the relay has no file of the attachment")

stop_node(relay)
earlier_marks = read_marks()
relay.binary = create_clock_launcher(CLOCK_OFFSET_S)
relay.start()
require(poll_until(lambda: relay.get_status()["health"]["code"] == "current", 30) is not None, "set-up: the relay is not current")
poll_until(lambda: read_marks() != earlier_marks, 10)
set_clock_offset(relay, 0)
tablet.call("PUT", "/v1/kv/orders/2?wait=relay", b"open")
poll_until(lambda: not glob.glob(file_pattern), 15)

outcomes = run_cli("revert", "--data", relay.data_directory, "--author", tablet.name, "--since", "1h", "--prefix", KEY).split()
require(outcomes == ["restored", KEY], f"set-up: the revert printed {outcomes}")
status, content, _ = relay.send("GET", f"/v1/attachments/{KEY}")
finish_check([] if (status, content) == (200, CONTENT) else [f"the restored attachment has status {status}, expected 200: {content[:120]!r}"])
