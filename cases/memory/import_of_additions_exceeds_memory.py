#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its API clients do, and an import has no limit on its size.

A client imports 3,000 lines on a tablet with 256 MiB. Each adds to the 2,000 counters of one stock document, and takes 35 kB.
The key of the first line has a value that is no document, so the command skips that line, and fails once it has saved the others.
Expected: the tablet stays under 200 MiB.
TEST_CONTROL=1 sets those members with a patch instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
LINE_COUNT, COUNTER_COUNT, LIMIT_MIB = 3000, 2000, 200

relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
tablet.put("stock/van-0", "no document")
names = [f"part-{number:05d}" for number in range(COUNTER_COUNT)]
change = {"patch": dict.fromkeys(names, 1)} if IS_CONTROL else {"patch": {}, "add": {"/" + name: 1 for name in names}}
input_path = f"{WORK_DIRECTORY}/stock.jsonl"
with open(input_path, "w") as file:
    file.writelines(json.dumps({"key": f"stock/van-{number}", **change}) + "\n" for number in range(LINE_COUNT))

result = subprocess.run([BINARY, "import", "--data", tablet.data_directory, input_path], env=ENVIRONMENT, capture_output=True, text=True, timeout=300)
log_message("dagkv import:", result.stderr.strip()[-200:])
if count_oom_kills(tablet):
    finish_check([f"the tablet was killed at 256 MiB during the import, expected under {LIMIT_MIB} MiB"])
require("line 1:" in result.stderr, "set-up: the import did not reach its first line")
peak_mib = tablet.get_peak_rss_mib()
log_message(f"peak RSS {peak_mib:.0f} MiB")
finish_check([] if peak_mib < LIMIT_MIB else [f"the tablet used {peak_mib:.0f} MiB, expected under {LIMIT_MIB} MiB"])
