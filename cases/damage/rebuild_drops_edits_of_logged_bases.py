#!/usr/bin/env python3
"""A tablet catches up by layers, whose values are edits of values in its log. The only relay is then restored from a backup that was
taken during the tablet's absence, and the tablet loses the smallest table of its index, which has no order. So it retires its store.

Expected: every order ends with its newest value, since the index, the layer files and the bases are intact (operations.md, "An index with the last copy").
TEST_CONTROL=1 takes the backup before the absence, so that the new store has the bases.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, KEY_COUNT, WRITES_PER_CUT, BACKUP_PATH = os.environ.get("TEST_CONTROL") == "1", 1000, 4200, f"{WORK_DIRECTORY}/backup.tar"
NOTES = {f"order/{number:04d}": os.urandom(500).hex() for number in range(KEY_COUNT)}


def write_cut(stage: str) -> None:
    relay.import_chain({"key": key, "value": json.dumps({"notes": notes, "stage": stage, "token": os.urandom(40).hex()})}
                       for key, notes in itertools.islice(itertools.cycle(NOTES.items()), WRITES_PER_CUT))
    wait_for_layers(relay)


def scan_values(node) -> dict[str, str]:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    return {row["key"]: row.get("value") for row in map(json.loads, content.splitlines())} if status == 200 else {}


def save_backup() -> None:
    with open(BACKUP_PATH, "wb") as backup:
        backup.write(relay.send("GET", "/v1/backup")[1])


relay, = start_relays(1)
write_cut("created")
write_cut("planned")
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
write_cut("assigned")
wait_for_convergence([relay, tablet])
stop_node(tablet)
if IS_CONTROL:
    save_backup()
write_cut("started")
write_cut("paused")
if not IS_CONTROL:
    save_backup()
write_cut("resumed")
write_cut("done")
installation_count = read_log(tablet).count("installed layers")
tablet.start()
wait_for_convergence([relay, tablet])
# The log line follows the publication of the new state.
require(poll_until(lambda: read_log(tablet).count("installed layers") > installation_count, 10) is not None, "set-up: the tablet has not caught up by layers")
expected_values = scan_values(tablet)
stop_node(tablet)

wipe_node(relay)
run_cli("restore", "--data", relay.data_directory, BACKUP_PATH)
os.remove(min(glob.glob(f"{tablet.data_directory}/index/*.sst"), key=os.path.getsize))
link.rate = 2_000_000
tablet.flags = ["--retention-bytes", "200000"]  # The new store prunes the bases, as it does by default with over 512 MiB of later history.
tablet.start()
require(has_retired_index(tablet), "set-up: the tablet has not retired its store")
relay.start()
poll_until(lambda: has_converged([relay, tablet]) and not has_retired_index(tablet), 60)
poll_until(lambda: scan_values(relay) == expected_values, 5)
for node in (relay, tablet):
    log_message(describe_node(node))
stages = [json.loads(value)["stage"] for key, value in scan_values(relay).items() if value != expected_values[key]]
intact_count = sum(value == expected_values[key] for key, value in scan_values(relay).items())
finish_check([] if intact_count == KEY_COUNT else
             [f"{intact_count} of {KEY_COUNT} orders have their newest value, and the others the stages {set(stages)}; the retired index remains: {has_retired_index(tablet)}"])
