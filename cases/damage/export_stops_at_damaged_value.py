#!/usr/bin/env python3
"""A tablet without a peer has two damaged values, which another device has written. Its backup is refused, as promised.

Expected: "dagkv export FILE" fails, leaves FILE as it is, names both keys, and saves every other value. TEST_CONTROL=1 damages nothing."""
import base64, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def try_command(*arguments: str) -> subprocess.CompletedProcess:
    return subprocess.run([BINARY, *arguments, "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
values = {f"photo/{index:02}": os.urandom(100_000) for index in range(20)}
for key, value in values.items():
    relay.call("PUT", f"/v1/kv/{key}", value)
    wait_until(lambda: tablet.get_status()["merged_blocks"] == relay.get_status()["merged_blocks"], 30, "set-up: each value is a pack of its own")
stop_node(relay)
damaged_keys = [] if os.environ.get("TEST_CONTROL") == "1" else ["photo/00", "photo/12"]
for key in damaged_keys:
    require(damage_marker(tablet, values[key][50_000:50_032]) >= 1, f"set-up: {key} is in no log file")

export_file = f"{WORK_DIRECTORY}/export.jsonl"
for start_after in ("", "photo/00"):  # The first export fails before its first line, and the second after some.
    skipped_keys = [key for key in damaged_keys if key > start_after]
    with open(export_file, "w") as file:
        file.write("earlier")
    result = try_command("export", export_file, "--start-after", start_after)
    require((result.returncode != 0) == bool(damaged_keys), f"the export exits with {result.returncode}: {result.stderr}")
    require(all(key in result.stderr for key in skipped_keys), f"the export does not name {skipped_keys}: {result.stderr}")
    with open(export_file) as file:
        require((file.read() == "earlier") == bool(damaged_keys), "only a whole export may replace the file")
    with open(f"{export_file}.incomplete" if damaged_keys else export_file) as file:
        exported = {record["key"]: base64.b64decode(record["value_base64"]) for record in map(json.loads, file)}
    expected = {key: value for key, value in values.items() if key > start_after and key not in damaged_keys}
    require(exported == expected, f"the export has {sorted(exported)}, expected {sorted(expected)} with their values")
backup = try_command("backup", f"{WORK_DIRECTORY}/backup.tar")
require(("dagkv export" in backup.stderr) == bool(damaged_keys), f"the backup exits with {backup.returncode}: {backup.stderr}")
