#!/usr/bin/env python3
"""The command "dagkv fleet enroll" must check every name before it writes a file, a revoked name included. TEST_CONTROL=1 uses an over-long name instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
revoked_tablet = Node("tablet-revoked", autostart=False)
run_cli("fleet", "revoke", CA_DIRECTORY, "--name", revoked_tablet.name, "--api", f"127.0.0.1:{relay.api_port}")
names = [f"tablet-{index}" for index in range(200)]
names[100] = "x" * 65 if os.environ.get("TEST_CONTROL") == "1" else revoked_tablet.name
output_directory = f"{WORK_DIRECTORY}/credentials"
result = subprocess.run([BINARY, "fleet", "enroll", CA_DIRECTORY, "--role", "tablet", "--names-file", "-", "--out-dir", output_directory],
                        input="\n".join(names), env=ENVIRONMENT, capture_output=True, text=True, timeout=120)
file_count = len(os.listdir(output_directory)) if os.path.isdir(output_directory) else 0
finish_check([f"the command failed with {result.stderr.splitlines()[-1]!r} after it had written {file_count} of {len(names)} files"] if result.returncode and file_count else [])
