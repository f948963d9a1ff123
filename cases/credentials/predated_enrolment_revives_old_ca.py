#!/usr/bin/env python3
"""A relay's enrolment under a new CA is older than the copy of its present credentials, and is moved into place, which keeps its modification time.
Damage zeroes it before its first start.

Expected: the relay does not start under the old CA. TEST_CONTROL=1 installs the enrolment with the present time."""
import os, pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

set_up()
new_ca_directory, enrolment = f"{WORK_DIRECTORY}/new-ca", pathlib.Path(f"{WORK_DIRECTORY}/new.credentials")
relay = Node("relay", "relay", initialize=True, autostart=False)
credentials_file = pathlib.Path(relay.credentials)


def enroll_with_equal_size() -> bool:
    """About one enrolment in 300 is shorter."""
    run_cli("fleet", "enroll", CA_DIRECTORY, "--name", relay.name, "--role", "relay", "--out", relay.credentials, "--force")
    shutil.rmtree(new_ca_directory, ignore_errors=True)
    run_cli("fleet", "init", new_ca_directory)
    run_cli("fleet", "enroll", new_ca_directory, "--name", relay.name, "--role", "relay", "--out", str(enrolment), "--force")
    return enrolment.stat().st_size == credentials_file.stat().st_size


wait_until(enroll_with_equal_size, 30, "set-up: the enrolments have equal sizes")
relay.start()
stolen = Node("stolen", peers=[relay])
wait_for_convergence([relay, stolen])
stop_node(relay)
info = enrolment.stat()
enrolment.replace(credentials_file)
credentials_file.write_bytes(bytes(info.st_size))
if os.environ.get("TEST_CONTROL") != "1":
    os.utime(credentials_file, ns=(info.st_atime_ns, info.st_mtime_ns))

with subprocess.Popen(relay.process.args, env=ENVIRONMENT, stderr=subprocess.DEVNULL) as process:
    try:
        wait_until(lambda: process.poll() is not None or relay.send("PUT", "/v1/kv/secret", b"new")[0] == 200, 30, "set-up: the relay starts or exits")
        failures = []
        if process.poll() is None:
            poll_until(lambda: stolen.get("secret")[0] == 200, 15)
            failures.append(f"the relay runs, and the stolen tablet of the old CA reads its new write as {stolen.get('secret')}")
    finally:
        process.kill()
finish_check(failures)
