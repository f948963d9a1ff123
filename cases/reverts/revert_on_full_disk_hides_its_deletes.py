#!/usr/bin/env python3
"""A revert reports each key that it has written, also when it ends with an error. A device renames 100 orders, and a
revert of that runs on a relay with a full disk. The response must list every key that the revert has changed, and the revert must not delete the new
names after it has failed to restore the old ones. TEST_CONTROL=1 leaves the disk empty."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

ORDER_COUNT = 100
set_up()
mount_point = mount_tmpfs("disk", 64)
relay = Node("relay-0", "relay", initialize=True, data_directory=f"{mount_point}/data")
tablet = Node("tablet", peers=[relay])
relay.import_chain({"key": f"open/{index:03d}", "value": f"order {index}"} for index in range(ORDER_COUNT))
wait_for_convergence([relay, tablet])
for index in range(ORDER_COUNT):
    operations = [{"key": f"open/{index:03d}", "delete": True}, {"key": f"review/{index:03d}", "value": f"order {index}"}]
    tablet.call("POST", "/v1/batch", json.dumps({"operations": operations}).encode())
wait_for_convergence([relay, tablet])


def list_keys(node):
    return {json.loads(line)["key"] for line in node.send("GET", "/v1/kv")[1].splitlines()}


with open(f"{mount_point}/filler", "wb") as filler:
    if os.environ.get("TEST_CONTROL") != "1":
        filler.write(bytes(shutil.disk_usage(mount_point).free - (4 << 20)))
        require(poll_until(lambda: relay.send("PUT", "/v1/kv/probe", b"x")[0] == 507, 60) is not None, "set-up: the full disk refuses no write")
keys_before = list_keys(relay)
with relay.open_response("POST", "/v1/revert?author=tablet&since=2020-01-01T00:00:00Z") as response:
    try:
        content = response.read()
    except http.client.IncompleteRead as error:
        content = error.partial
reported_keys = {json.loads(line).get("key") for line in content.splitlines()}
log_message("status", response.status, content[-200:])
changed_keys = keys_before ^ list_keys(relay)
os.remove(f"{mount_point}/filler")
wait_for_convergence([relay, tablet])

failures = []
if unreported_keys := changed_keys - reported_keys:
    failures.append(f"the revert returned {response.status}, and has no result line for {len(unreported_keys)} of the {len(changed_keys)} keys that it changed")
keys = list_keys(tablet)
if absent_count := sum(f"open/{index:03d}" not in keys and f"review/{index:03d}" not in keys for index in range(ORDER_COUNT)):
    failures.append(f"{absent_count} of {ORDER_COUNT} orders have neither name on the tablet, since the deletes after the refused puts were saved")
result = subprocess.run([BINARY, "revert", "--author", "tablet", "--since", "1h", "--api", f"127.0.0.1:{relay.api_port}"], env=ENVIRONMENT, capture_output=True, text=True)
log_message("second revert:", (result.stdout + result.stderr).splitlines()[-1])
finish_check(failures)
