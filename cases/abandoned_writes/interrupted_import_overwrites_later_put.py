#!/usr/bin/env python3
"""An operator interrupts `dagkv import` with Ctrl-C, waits until the command has exited, and then corrects one key with `dagkv put`.
The corrected value must stay. TEST_CONTROL=1 waits until the node has stopped merging blocks before the put."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY_COUNT, LINE_COUNT = 1000, 3000000


def has_stopped_merging(node: Node) -> bool:
    block_count = node.get_status()["merged_blocks"]
    time.sleep(3)
    return node.get_status()["merged_blocks"] == block_count


relay, = start_relays(1)
input_path = f"{WORK_DIRECTORY}/input.jsonl"
with open(input_path, "w") as file:
    file.writelines(f'{{"key":"orders/{index % KEY_COUNT}","value":"open"}}\n' for index in range(LINE_COUNT))
process = subprocess.Popen([BINARY, "import", "--batch-size", "1", "--data", relay.data_directory, input_path], env=ENVIRONMENT)
fleet._processes.append(process)
wait_until(lambda: relay.get_status()["merged_blocks"] > 100000, 60, "set-up: the start of the import")
process.send_signal(signal.SIGINT)
require(process.wait() == 1, "set-up: the import was not interrupted")
if os.environ.get("TEST_CONTROL") == "1":
    wait_until(lambda: has_stopped_merging(relay), 60, "set-up: the end of the import")
run_cli("put", "--data", relay.data_directory, "orders/1", "done")
acknowledged_block_count = relay.get_status()["merged_blocks"]
wait_until(lambda: has_stopped_merging(relay), 60, "set-up: the end of the import")
value, later_block_count = relay.get("orders/1")[1], relay.get_status()["merged_blocks"] - acknowledged_block_count
finish_check([] if value == "done" else [f"the acknowledged value 'done' became {value!r}: the node saved {later_block_count} more lines of an import "
                                         "whose process had exited before that put"])
