#!/usr/bin/env python3
"""`init` refuses a directory that holds data, and a refused command must not change it. After the new release's `init` is refused on a directory of
release fbfa372, that release must still serve the directory. TEST_CONTROL=1 runs the `init` of fbfa372 instead."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

first_binary = build_release("fbfa372")
set_up(first_binary)
relay = Node("relay-0", "relay", initialize=True, binary=first_binary, flags=["--mdns=false"])
relay.put("order", "signed")
stop_node(relay)
init_binary = first_binary if os.environ.get("TEST_CONTROL") == "1" else BINARY
result = subprocess.run([init_binary, "init", "--data", relay.data_directory, "--credentials", relay.credentials], env=ENVIRONMENT, capture_output=True, text=True)
log_message(f"init exited with {result.returncode}:", result.stderr.strip())
if result.returncode == 0:
    finish_check(["init accepted a directory that holds data"])
try:
    relay.start()
except SystemExit:
    finish_check([f"after the refused init, release fbfa372 does not start: {read_log(relay).splitlines()[-1]}"])
finish_check([] if poll_until(lambda: relay.get("order") == (200, "signed"), 20) is not None else [f"the read returned {relay.get('order')}, expected 'signed'"])
