#!/usr/bin/env python3
"""`dagkv import` reads a pipe whose producer is idle, and the import fails: a line is invalid, or the node is killed. The command must
report the error and exit with 1 within 20 s. TEST_CONTROL=1 keeps the producer writing."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

VALID_LINE, INVALID_LINE = b'{"key": "orders/1", "value": "open"}\n', b'{"value": "open"}\n'
TIMEOUT_S = 20


def start_import(node: Node, lines: bytes) -> subprocess.Popen:
    process = subprocess.Popen([BINARY, "import", "--data", node.data_directory], env=ENVIRONMENT, stdin=subprocess.PIPE, bufsize=0)
    fleet._processes.append(process)
    process.stdin.write(lines)
    time.sleep(2)
    return process


def has_exited(process: subprocess.Popen) -> bool:
    if os.environ.get("TEST_CONTROL") == "1" and process.poll() is None:
        process.stdin.write(VALID_LINE)
    return process.poll() is not None


relay, = start_relays(1)
failures = []
refused_import = start_import(relay, VALID_LINE + INVALID_LINE)
wait_until(lambda: relay.get("orders/1")[0] == 200, 20, "set-up: the line before the invalid one")
if poll_until(lambda: has_exited(refused_import), TIMEOUT_S) is None:
    failures.append(f"dagkv import has not exited {TIMEOUT_S} s after the node refused line 2")
interrupted_import = start_import(relay, VALID_LINE)
relay.kill()
if poll_until(lambda: has_exited(interrupted_import), TIMEOUT_S) is None:
    failures.append(f"dagkv import has not exited {TIMEOUT_S} s after the node was killed")
finish_check(failures)
