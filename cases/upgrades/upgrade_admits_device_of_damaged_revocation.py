#!/usr/bin/env python3
"""A relay of caf0db8 has saved one revocation, in which two characters are damaged, which is beyond repair. After the upgrade it must not serve the revoked tablet.

It may refuse to start. TEST_CONTROL=1 damages nothing.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
import glob

relay = start_relays(1, binary=build_release("caf0db8"))[0]
tablet = Node("tablet", peers=[relay], binary=relay.binary)
wait_for_convergence([relay, tablet])
stop_node(tablet)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", tablet.name, "--api", f"127.0.0.1:{relay.api_port}", binary=relay.binary)
relay.put("written-after-revocation", "confidential")
stop_node(relay)
require(paths := glob.glob(f"{relay.data_directory}/**/revocations.pem", recursive=True), "set-up: the relay has no revocation file")
if not os.environ.get("TEST_CONTROL"):
    with open(paths[0], "r+b") as file:
        content = file.read()
        for offset in [offset for offset in range(80, len(content)) if content[offset:offset + 1].isalpha()][:2]:
            os.pwrite(file.fileno(), content[offset:offset + 1].swapcase(), offset)  # The entry stays valid base64.
with open(f"{WORK_DIRECTORY}/upgrade.log", "w+") as log:
    process = subprocess.Popen([BINARY, "serve", "--data", relay.data_directory, "--credentials", relay.credentials, "--discovery=false",
                                "--listen", f"127.0.0.1:{relay.port}", "--api", f"127.0.0.1:{relay.api_port}"], env=ENVIRONMENT, stdout=log, stderr=log)
    try:
        tablet.binary = BINARY
        tablet.start()
        poll_until(lambda: process.poll() is not None or tablet.get("written-after-revocation")[0] == 200, 15)
        has_read, has_exited = tablet.get("written-after-revocation")[0] == 200, process.poll() is not None
    finally:
        process.kill()
        process.wait()
    log.seek(0)
    output = log.read()
require(not has_exited or "could admit a revoked device" in output, f"set-up: the relay exited for another reason: {output[-300:]}")
finish_check(["the revoked tablet reads a new value"] if has_read else [])
