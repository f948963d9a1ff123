#!/usr/bin/env python3
"""A tablet sets the member "photo" of an order to a new attachment, and is destroyed before the content has been uploaded. The office completes the order.
The operator then starts the forwarder of docs/datasets.md, whose next command waits for the word "copied" in its output.

Expected within 45 s: the order is in the destination dataset, or the forwarder's output names its key, so that the operator can act.
TEST_CONTROL=1 lets the tablet finish its upload first.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import patch_document
from uploads import Uplink

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def start_forwarder(relay, prefix, dataset):
    """Creates the dataset, and returns the path of the forwarder's output."""
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relay.data_directory, "--name", dataset, "--relay", f"{relay.name}=127.0.0.1:{relay.port}")
    output_path = f"{WORK_DIRECTORY}/forward.log"
    with open(output_path, "wb") as output:
        command = [BINARY, "forward", "--data", relay.data_directory, "--prefix", prefix, "--to", dataset]
        fleet._processes.append(subprocess.Popen(command, env=ENVIRONMENT, stdout=output, stderr=output))
    return output_path


def read_text(path):
    with open(path) as file:
        return file.read()


relay, = start_relays(1)
tablet = Node("tablet", peers=[Uplink(relay, rate_bytes_per_s=None if IS_CONTROL else 100000)])
for number in (41, 42, 43):
    relay.put(f"north/orders/{number}", '{"status":"open"}')
wait_for_convergence([relay, tablet])
tablet.call("PUT", "/v1/attachments/uploads/1", os.urandom(8000000))
patch_document(tablet, "north/orders/42", {"photo": json.loads(tablet.get("uploads/1")[1])})
wait_for_convergence([relay, tablet])
if IS_CONTROL:
    run_cli("status", "--data", tablet.data_directory, "--until-current", "--timeout", "60s")
wipe_node(tablet)
patch_document(relay, "north/orders/42", {"status": "completed"})


def is_forwarded():
    return b"completed" in relay.send("GET", "/v1/datasets/north/kv/north/orders/42")[1]


output_path = start_forwarder(relay, "north/", "north")
elapsed_s = poll_until(lambda: is_forwarded() or "north/orders/42" in read_text(output_path), 45)
print(f"order 42 is {'forwarded' if is_forwarded() else 'absent'}, and the output is {read_text(output_path)[-200:]!r}; expected the order, or its key in the output")
sys.exit(0 if elapsed_s is not None else 1)
