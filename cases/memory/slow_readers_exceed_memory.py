#!/usr/bin/env python3
"""Watchers or scans that stop reading must not kill a 256 MiB tablet. MODE is watch or scan."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
mode, value_bytes = os.environ.get("MODE", "watch"), int(os.environ.get("VALUE_BYTES", 1 << 20))
relays = start_relays(1)
tablet = Node("tablet", peers=relays, memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([*relays, tablet])
batch_size = min(10000, (4 << 20) // (value_bytes + 32))
connections = []
try:
    if mode == "scan":
        relays[0].call("POST", "/v1/import", "".join(json.dumps({"key": f"k/{index:08d}", "value": make_random_text(value_bytes)}) + "\n"
                                                     for index in range((64 << 20) // value_bytes)).encode())
        wait_for_convergence([*relays, tablet])
    while len(connections) < 1000 and tablet.process.poll() is None:
        connections.append(open_unread_request(tablet, "/v1/kv" if mode == "scan" else "/v1/watch"))
        if mode == "watch":
            operations = [{"key": f"k/{len(connections)}/{index}", "value": os.urandom(value_bytes // 2).hex()} for index in range(batch_size)]
            relays[0].call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
            if len(connections) >= 150:
                break
        time.sleep(0.1)
        if len(connections) % 20 == 0:
            log_message(len(connections), "clients; peak RSS", tablet.get_peak_rss_mib())
except (OSError, StopIteration) as error:
    log_message(repr(error))
time.sleep(2)
finish_check([f"OOM kill with {len(connections)} stalled {mode} clients, values of {value_bytes} B"] if count_oom_kills(tablet) else [])
