#!/usr/bin/env python3
"""A tablet that joined by snapshot stages a block of 100 kB, merges it when its parent arrives, and then writes 100 orders offline. One bit flips in the log record
that staged the block. `dagkv backup` must fail, or save an archive from which a restored node returns every order.

TEST_CONTROL=1 flips no bit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ORDER_COUNT = 100


def run_tool(*arguments: str) -> int:
    result = subprocess.run([BINARY, *arguments, "--data", tablet.data_directory], env=ENVIRONMENT, capture_output=True, text=True)
    log_message(f"{arguments[0]} exits with {result.returncode}: {(result.stdout + result.stderr).strip()[-200:]!r}")
    return result.returncode


def count_orders(node: Node) -> int:
    return sum(node.get(f"order/{index}")[1] == "done" for index in range(ORDER_COUNT))


relay, = start_relays(1)
relay.import_chain({"key": f"churn/{index % 16}", "value": make_random_text(4096)} for index in range(8000))
link = Link(relay)
tablet = Node("tablet", peers=[link])
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
link.set_enabled(False)
photo = os.urandom(100_000)
withheld_block = relay.put("parent", "x")["block"]
relay.call("PUT", "/v1/kv/photo", photo)
relay.set_faults(withhold=[withheld_block])
link.set_enabled(True)
wait_until(lambda: tablet.get_status()["staged_blocks"] == 1, 30, "set-up: the tablet stages the photo")
relay.set_faults()
wait_for_convergence([relay, tablet])
link.set_enabled(False)
for index in range(ORDER_COUNT):
    tablet.put(f"order/{index}", "done")
time.sleep(3)  # The tablet copies the values into its index, which is then ahead of the staging record.
if not IS_CONTROL:
    require(damage_marker(tablet, photo[50_000:50_032]) == 1, "set-up: the photo is not in exactly one log file")
run_tool("verify")
backup_file = f"{WORK_DIRECTORY}/tablet.tar"
if run_tool("backup", backup_file) != 0:
    finish_check([])
log_message(count_orders(tablet), "orders on the source;", describe_node(tablet))

wipe_node(tablet)
run_cli("restore", "--data", tablet.data_directory, backup_file)
tablet.flags.append("--force-ready")
tablet.start()
poll_until(lambda: count_orders(tablet) == ORDER_COUNT, 30, 1)
log_message(describe_node(tablet))
order_count = count_orders(tablet)
finish_check([] if order_count == ORDER_COUNT else [f"`backup` and `restore` succeeded, and the restored node returns {order_count} of {ORDER_COUNT} orders, expected all"])
