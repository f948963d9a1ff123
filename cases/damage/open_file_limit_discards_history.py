#!/usr/bin/env python3
"""A relay that has been at its open file limit for 45 s must keep its history, since no byte on its disk is damaged.

Open watches use up the descriptors, and one request reads a key's history meanwhile. The only connected peer is a tablet
that has joined by snapshot. TEST_CONTROL=1 leaves the limit unchanged.
"""
import os, resource, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

OPEN_FILE_LIMIT, OVERLOAD_DURATION_S = 256, 45


def read_key_history(node, key):
    status, content, _ = node.send("GET", f"/v1/history/{key}")
    return [json.loads(line)["value"] for line in content.splitlines()] if status == 200 else status


relay = start_relays(1, flags=["--snapshot-min-bytes", "1000000"])[0]
relay.put("order", "first"), relay.put("order", "second")
relay.import_chain(generate_orders(300000, 1, 20000))
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet], 120)
require(tablet.get_counter("snapshots_installed") > 0, "set-up: the tablet has not joined by snapshot")
time.sleep(8)
require(relay.call("POST", "/v1/verify")["ok"], "set-up: verify has found a problem")

connection = http.client.HTTPConnection("127.0.0.1", relay.api_port, timeout=60)
connection.connect()
if not os.environ.get("TEST_CONTROL"):
    resource.prlimit(relay.process.pid, resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
watches = [open_unread_request(relay, "/v1/watch?prefix=unused/") for _ in range(OPEN_FILE_LIMIT + 50)]
time.sleep(3)
with contextlib.suppress(OSError, http.client.HTTPException):
    connection.request("GET", "/v1/history/order", None, {"Authorization": f"Bearer {TOKEN}"})
    response = connection.getresponse()
    log_message("key history during the overload:", response.status, response.read()[:140])
time.sleep(OVERLOAD_DURATION_S)
for watch in watches:
    watch.close()
time.sleep(10)
stop_node(relay)
relay.start()
poll_until(lambda: not relay.get_status().get("damaged_blocks"), 30)

log_message(describe_node(relay))
status, failures = relay.get_status(), []
if status["pruned_blocks"] or status.get("history_incomplete"):
    failures.append(f"the relay has discarded {status['pruned_blocks']} of {status['merged_blocks']} intact blocks")
if (values := read_key_history(relay, "order")) != ["second", "first"]:
    failures.append(f"the history of the key is {values}, expected ['second', 'first']")
if (export_status := relay.send("GET", "/v1/history")[0]) != 200:
    failures.append(f"the history export returned {export_status}, expected 200")
finish_check(failures)
