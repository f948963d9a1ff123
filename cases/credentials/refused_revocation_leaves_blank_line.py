#!/usr/bin/env python3
"""An operator sends a revocation to a node of another fleet, which refuses it, and then revokes another device on the right node.
revoked.txt must still have one device name per line, since the runbooks repeat "fleet revoke" for each. TEST_CONTROL=1 omits the refusal."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def try_revoke(name, node):
    command = [BINARY, "fleet", "revoke", CA_DIRECTORY, "--name", name, "--data", node.data_directory]
    return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=60)


relay, = start_relays(1)
for name in ("lost", "stolen"):
    run_cli("fleet", "enroll", CA_DIRECTORY, "--name", name, "--role", "tablet", "--out", f"{WORK_DIRECTORY}/{name}.pem")
if os.environ.get("TEST_CONTROL") != "1":
    run_cli("fleet", "init", f"{WORK_DIRECTORY}/other-ca")
    other_relay = Node("other-relay", "relay", initialize=True, ca_directory=f"{WORK_DIRECTORY}/other-ca")
    require(try_revoke("lost", other_relay).returncode != 0, "set-up: the other fleet has accepted the revocation")
require(try_revoke("stolen", relay).returncode == 0, "set-up: the revocation has failed")
with open(f"{CA_DIRECTORY}/revoked.txt") as file:
    lines = file.read().splitlines()
finish_check([f"fleet revoke fails for the line {line!r} of revoked.txt: {result.stderr.strip()}"
              for line in lines if (result := try_revoke(line.strip(), relay)).returncode != 0])
