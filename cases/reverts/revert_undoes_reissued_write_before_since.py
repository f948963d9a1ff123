#!/usr/bin/env python3
"""An offline tablet of release caf0db8 writes one key 50,000 times, which raises the times of the blocks. The second last block is destroyed,
so the upgraded tablet reissues the last, a batch with a second key. A revert from after that batch must keep that key. TEST_CONTROL=1 leaves out the damage."""
import datetime
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
relay = start_relays(1, binary=build_release("caf0db8"))[0]
link = Link(relay)
tablet = Node("tablet", peers=[link], binary=build_release("caf0db8"))
tablet.import_chain({"key": "meter", "value": str(index)} for index in range(50_000))
wait_for_convergence([relay, tablet])
link.set_enabled(False)
lost_value = os.urandom(2000)
tablet.call("PUT", "/v1/kv/meter", lost_value)
tablet.call("POST", "/v1/batch", json.dumps({"operations": [{"key": key, "value": "last"} for key in ("meter", "order")]}).encode())
time.sleep(1.1)
since = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
stop_node(tablet)
if not IS_CONTROL:
    while damage_marker(tablet, lost_value[1000:1032]):
        pass
stop_node(relay)
relay.binary = tablet.binary = BINARY
relay.start()
link.set_enabled(True)
tablet.start()
require(poll_until(lambda: relay.send("GET", "/v1/kv/meter")[1] == b"last", 120) is not None, "set-up: the last write has not reached the relay")
require(IS_CONTROL or tablet.get_status()["reissued_blocks"] == 1, "set-up: the tablet has not reissued its last write")
results = [json.loads(line) for line in relay.send("POST", f"/v1/revert?author=tablet&since={since}")[1].splitlines()]
log_message(results)
value = relay.get("order")[1]
finish_check([] if value == "last" else [f"the revert since {since} returned {results}, and order is {value!r}, expected 'last'"])
