#!/usr/bin/env python3
"""A wiped tablet with own kept writes finds damage in its index for the second time, so its rebuild is delayed. Meanwhile the operator imports and drops those writes, and edits their keys.
The rebuild must not bring them back into the export.

TEST_CONTROL=1 imports and drops them before the second damage is found.
"""
import contextlib, glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "lib"))
import namespace  # noqa: F401
from faults import *


def export_staged() -> bytes:
    status, content, _ = tablet.send("GET", "/v1/staged")
    require(status == 200, f"set-up: the export has the status {status}")
    return content


def damage_value_table() -> bool:
    for path in glob.glob(f"{tablet.data_directory}/index/[0-9]*.sst"):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            if "-" not in os.path.basename(path) and len(content := file.read()) > 3 << 20:
                os.pwrite(file.fileno(), bytes([content[len(content) // 2] ^ 1]), len(content) // 2)
                return True
    return False


def provoke_damage_report() -> None:
    report_count = read_log(tablet).count("will be rebuilt")
    require(poll_until(damage_value_table, 60) is not None, "set-up: the tablet has copied no values to its index")
    tablet.send("POST", "/v1/verify")
    require(poll_until(lambda: read_log(tablet).count("will be rebuilt") > report_count, 20) is not None, "set-up: the tablet has not found the damage")


def wait_for_rebuild(count: int) -> None:
    require(poll_until(lambda: tablet.get_counter("index_rebuilds") == count and tablet.send("GET", "/v1/kv/churn/000000")[0] == 200, 90) is not None, "set-up: no rebuild")


def import_and_drop() -> None:
    tablet.call("POST", "/v1/import", export_staged())
    tablet.call("DELETE", "/v1/staged")
    require(not export_staged(), "set-up: the drop has kept writes")


set_up()
is_control = os.environ.get("TEST_CONTROL")
relay = Node("relay", "relay", initialize=True, flags=["--snapshot-min-bytes", str(1 << 40)])
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
blocks = [tablet.put(f"orders/{index}", "open")["block"] for index in range(3)]
wait_for_convergence([relay, tablet])
wipe_node(tablet)
relay.set_faults(withhold=blocks[:1], mode="error")
tablet.start()
require(poll_until(lambda: tablet.get_status()["staged_blocks"] == 2, 60) is not None, "set-up: the tablet has not staged its writes")
stop_node(relay)
tablet.call("POST", "/v1/force-ready")
write_overwrites(tablet, 40 << 20, key_count=640)
provoke_damage_report()
wait_for_rebuild(1)
if is_control:
    import_and_drop()
provoke_damage_report()
if not is_control:
    require(poll_until(lambda: os.path.exists(f"{tablet.data_directory}/REBUILD"), 10) is not None, "set-up: the tablet has not saved the damage")
    import_and_drop()
tablet.put("orders/2", "done")
require(tablet.get_counter("index_rebuilds") == 1, "set-up: the second rebuild was not delayed")
wait_for_rebuild(2)
exported = export_staged()
finish_check([f"the export lists dropped writes again: {exported!r}"] if exported else [])
