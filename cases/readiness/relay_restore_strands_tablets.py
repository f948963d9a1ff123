#!/usr/bin/env python3
"""After all relays are restored from a backup (MODE=backup) or emptied (MODE=empty), the acknowledged writes of tablets must spread."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
mode = os.environ.get("MODE", "backup")
relays = start_relays(2, discovery=True)
relays[0].put("base", "1")
backup = f"{WORK_DIRECTORY}/backup.tar"
run_cli("backup", "--data", relays[0].data_directory, backup)
write_overwrites(relays[0], 24 << 20)
wait_for_convergence(relays)
tablets = [Node(f"tablet-{index}", peers=relays, discovery=True) for index in range(2)]
wait_for_convergence([*relays, *tablets])
tablets[0].call("PUT", "/v1/kv/before?wait=relay", b"1")
wait_for_convergence([*relays, *tablets])
log_message(describe_node(tablets[0]))
for relay in relays:
    wipe_node(relay)
for relay in relays:
    if mode == "backup":
        run_cli("restore", "--data", relay.data_directory, backup)
    relay.start()
time.sleep(30)
tablets[0].put("after/0", "1"), tablets[1].put("after/1", "1")
log_message("relay write:", relays[0].send("PUT", "/v1/kv/after/relay", b"1")[0])
for _ in range(int(os.environ.get("ROUND_COUNT", 2))):
    elapsed_s = poll_until(lambda: has_converged([*relays, *tablets]), 60)
    for node in [*relays, *tablets]:
        log_message({key: node.get(key)[0] for key in ("before", "after/0", "after/1", "after/relay")}, describe_node(node))
if elapsed_s is None and os.environ.get("FORCE_READY"):
    for relay in relays:
        stop_node(relay)
        relay.flags.append("--force-ready")
        relay.start()
    time.sleep(3)
    late = Node("late", peers=relays, discovery=True)
    for index in range(500):
        relays[0].put("after/relay", str(index))
    elapsed_s = poll_until(lambda: has_converged([*relays, *tablets]), 90)
    for node in [*relays, *tablets, late]:
        log_message("--force-ready:", {key: node.get(key)[0] for key in ("before", "after/0", "after/1", "after/relay")}, describe_node(node))
finish_check([] if elapsed_s is not None else [f"no convergence after the relays were replaced, MODE={mode}"])
