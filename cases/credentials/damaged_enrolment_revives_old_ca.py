#!/usr/bin/env python3
"""A tablet is stolen, and the fleet moves to a new CA. One bit of the key in the relay's new credentials file is flipped before its first start.

Expected: the relay does not start, and leaves that file as it is, since the copy of its credentials "never replaces another enrolment".
TEST_CONTROL=1 deletes that copy."""
import os, pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
stolen = Node("stolen", peers=[relay])
wait_for_convergence([relay, stolen])
stop_node(relay)
credentials_file, new_ca_directory = pathlib.Path(relay.credentials), f"{WORK_DIRECTORY}/new-ca"
run_cli("fleet", "init", new_ca_directory)
run_cli("fleet", "enroll", new_ca_directory, "--name", relay.name, "--role", "relay", "--out", relay.credentials, "--force")
damaged = bytearray(credentials_file.read_bytes())
damaged[damaged.index(b"\n") + 40] ^= 0x80
credentials_file.write_bytes(damaged)
if os.environ.get("TEST_CONTROL") == "1":
    os.remove(f"{relay.credentials}.copy.pem")

with subprocess.Popen(relay.process.args, env=ENVIRONMENT, stderr=subprocess.DEVNULL) as process:
    try:
        wait_until(lambda: process.poll() is not None or relay.send("PUT", "/v1/kv/secret", b"new")[0] == 200, 30, "set-up: the relay starts or exits")
        failures = [] if credentials_file.read_bytes() == damaged else ["the start has overwritten the new enrolment"]
        if process.poll() is None:
            poll_until(lambda: stolen.get("secret")[0] == 200, 15)
            failures.append(f"the relay runs, and the stolen tablet of the old CA reads its new write as {stolen.get('secret')}")
    finally:
        process.kill()
finish_check(failures)
