#!/usr/bin/env python3
"""The only relay is restored from its backup, and its only peer is a new tablet, as after the loss of a whole site.

Expected: within 60 s both serve, or the relay's health names force-ready, which ends the wait. The control starts no tablet."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def run_command(*arguments: str) -> subprocess.CompletedProcess:
    """Runs the CLI, and returns its result for any exit code."""
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=120)


set_up()
relay = Node("relay", "relay", initialize=True)
data, archive = ["--data", relay.data_directory], f"{WORK_DIRECTORY}/relay.tar"
relay.put("orders/1", "open")
run_cli("backup", *data, archive)
wipe_node(relay)
run_cli("restore", *data, archive)
relay.start()
if not IS_CONTROL:
    tablet = Node("tablet", peers=[relay])
    wait_until(lambda: any(peer["connected"] for peer in relay.get_status()["peers"]), 30, "set-up: the tablet connects")


def is_ready_or_explained() -> bool:
    status = relay.get_status()
    return status["state"] == "ready" or "force-ready" in status["health"].get("action", "")


if poll_until(is_ready_or_explained, 65) is None:
    status = relay.get_status()
    sys.exit(f"after 65 s the relay is {status['state']}, awaits {status['awaited_devices']}, and advises {status['health'].get('action')!r}; expected ready, or the advice force-ready")
print("the relay is ready, or says how to end its wait")
