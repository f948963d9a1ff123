#!/usr/bin/env python3
"""An operator adds a relay's name to enrolled.txt, as the procedure for a new CA says, and saves both lists as UTF-16.
"fleet revoke" must accept the listed name, and "fleet enroll" must refuse a revoked one. TEST_CONTROL=1 saves them as UTF-8."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def try_cli(*arguments):
    return subprocess.run([BINARY, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)


relay, = start_relays(1)
encoding = "utf-8-sig" if os.environ.get("TEST_CONTROL") == "1" else "utf-16"
for file_name, text in (("enrolled.txt", "relay-0\r\nretired\r\nstolen\r\n"), ("revoked.txt", "stolen\r\n")):
    with open(f"{CA_DIRECTORY}/{file_name}", "wb") as file:
        file.write(text.encode(encoding))

failures = []
if try_cli("fleet", "enroll", CA_DIRECTORY, "--name", "stolen", "--role", "tablet", "--out", f"{WORK_DIRECTORY}/stolen.pem").returncode == 0:
    failures.append("fleet enroll accepted a name that is in revoked.txt")
if (result := try_cli("fleet", "revoke", CA_DIRECTORY, "--name", "retired", "--data", relay.data_directory)).returncode != 0:
    failures.append(f"fleet revoke refused a name that is in enrolled.txt: {result.stderr.strip()}")
finish_check(failures)
