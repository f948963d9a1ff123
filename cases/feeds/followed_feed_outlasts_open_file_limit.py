#!/usr/bin/env python3
"""`dagkv changes --follow` must print every block once, although the node has no free file descriptor for a while.

The command's output is not read at first, so the node still has to open its log when the limit applies.
"""
import concurrent.futures, os, resource, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

BLOCK_COUNT = 200  # Their values fill more than one segment of the log.

relay, = start_relays(1)
keys = [f"photos/{index}" for index in range(BLOCK_COUNT)]
for key in keys:
    relay.put(key, make_random_text(500_000))
feed = subprocess.Popen([BINARY, "changes", "photos/", "--follow", "--limit", str(BLOCK_COUNT), "--data", relay.data_directory],
                        env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
fleet._processes.append(feed)
first_byte = feed.stdout.read(1)
limits = resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE)
resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, (0, limits[1]))
with concurrent.futures.ThreadPoolExecutor() as executor:
    reading = executor.submit(feed.stdout.read)
    warnings = feed.stderr.readline()
    resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, limits)
    output = reading.result()
feed.wait()
require(b"open file" in warnings, f"set-up: the feed has not met the limit: {warnings!r}")
printed = [operation["key"] for line in (first_byte + output).splitlines() for operation in json.loads(line).get("operations", [])]
finish_check([] if feed.returncode == 0 and printed == keys else [f"the feed exited with {feed.returncode} after {len(printed)} of {BLOCK_COUNT} blocks: {warnings!r}"])
