#!/usr/bin/env python3
"""A running node whose index files are truncated must report the damage and rebuild its index without a restart, as it does when they are overwritten.

Expected: within 60 s, a scan returns every key again, a write succeeds, and the relays converge. TEST_CONTROL=1 zeroes the same bytes instead.
Observed: scans and writes fail with 500 and "EOF", no rebuild starts, also after verify, and the health stays `current`.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY_COUNT, TIMEOUT_S = 200000, 60
intact, damaged = relays = start_relays(2, flags=["--mdns=false"])
intact.import_chain(generate_orders(KEY_COUNT, 1))
keys = [order["key"] for order in generate_orders(50, 1)]
wait_for_convergence(relays)
expected_digest = intact.compute_state_digest()
require(damaged.compute_state_digest() == expected_digest, "set-up: the states differ")
time.sleep(5)
require(damaged.call("POST", "/v1/verify")["ok"], "set-up: verify failed before the damage")

damaged_file_count = 0
for entry in os.scandir(f"{damaged.data_directory}/index"):
    with contextlib.suppress(FileNotFoundError), open(entry.path, "r+b") as file:
        if (size_bytes := entry.stat().st_size) > 100000:
            file.seek(size_bytes // 2)
            file.write(bytes(size_bytes - size_bytes // 2)) if os.environ.get("TEST_CONTROL") else file.truncate()
            damaged_file_count += 1
require(damaged_file_count, "set-up: no index file has over 100,000 B")
last_error = None


def has_all_keys():
    global last_error
    try:
        status, content, _ = damaged.send("GET", "/v1/kv")
    except http.client.IncompleteRead as error:
        status, content = None, error.partial
    last_error = content.splitlines()[-1:]
    return status == 200 and content.count(b"\n") == expected_digest[0]


failures = []
if poll_until(has_all_keys, TIMEOUT_S, 1) is None:
    failures.append(f"a scan still fails after {TIMEOUT_S} s with {last_error}; health is {damaged.get_status()['health']['code']!r}, "
                    f"index_rebuilds is {damaged.get_counter('index_rebuilds')}")
    log_message("verify:", damaged.send("POST", "/v1/verify")[1][:150])
if failed_count := sum(damaged.send("PUT", f"/v1/kv/{key}", b"done")[0] != 200 for key in keys):
    failures.append(f"{failed_count} of {len(keys)} writes failed")
intact.import_chain(generate_orders(1000, 1))
if poll_until(lambda: has_converged(relays), TIMEOUT_S) is None:
    failures.append(f"the relays did not converge within {TIMEOUT_S} s")
log_message(describe_node(damaged), "index_rebuilds", damaged.get_counter("index_rebuilds"))
finish_check(failures)
