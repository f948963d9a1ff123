#!/usr/bin/env python3
"""A relay is restarted while another program keeps its disk full, and the operator then frees space. "The node resumes without
a restart", so the runbook's `dagkv status --data` and `dagkv backup --data` must work again.

TEST_CONTROL=1 fills the disk after the restart."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def fill_disk(path):
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
        while file.write(bytes(1 << 16)):
            pass


set_up()
disk = mount_tmpfs("disk", 64)
relay = Node("relay", "relay", initialize=True, data_directory=f"{disk}/data")
relay.put("order", "open")
stop_node(relay)
if not IS_CONTROL:
    fill_disk(f"{disk}/filler")
relay.start()
fill_disk(f"{disk}/filler")
time.sleep(2)
os.remove(f"{disk}/filler")
wait_until(lambda: relay.send("PUT", "/v1/kv/order", b"done")[0] == 200, 60, "the relay accepts writes again")
results = []


def run_commands():
    results[:] = [subprocess.run([BINARY, *arguments, "--data", relay.data_directory], env=ENVIRONMENT, capture_output=True, text=True)
                  for arguments in (["status"], ["backup", f"{WORK_DIRECTORY}/relay.tar"])]
    return all(result.returncode == 0 for result in results)


poll_until(run_commands, 70, 1)
finish_check([f"70 s after the relay resumed its writes, `dagkv {result.args[1]} --data` fails: {result.stderr.strip().replace(disk, '')}"
              for result in results if result.returncode != 0])
