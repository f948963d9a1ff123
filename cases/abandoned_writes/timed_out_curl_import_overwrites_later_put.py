#!/usr/bin/env python3
"""A node is paused during an import by curl, which reaches its --max-time and exits. The operator then puts a newer value, and the node resumes
and acknowledges it. The rest of the abandoned import must not overwrite that value.

TEST_CONTROL=1 pauses the node before the import starts.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY, INPUT_PATH = "orders/1", f"{WORK_DIRECTORY}/orders.jsonl"

relay, = start_relays(1)
with open(INPUT_PATH, "w") as output:
    for index in range(2_000_000):
        output.write(f'{{"key":"{KEY if index % 100 == 0 else index}","value":"imported"}}\n')
if IS_CONTROL:
    relay.process.send_signal(signal.SIGSTOP)
upload = subprocess.Popen(["curl", "--silent", "--max-time", "5", "--noproxy", "*", "-H", f"Authorization: Bearer {TOKEN}", "-X", "POST", "-T", INPUT_PATH,
                           f"http://127.0.0.1:{relay.api_port}/v1/import"])
if not IS_CONTROL:
    wait_until(lambda: relay.get(KEY)[0] == 200, 4, "set-up: the import starts", 0.01)
    relay.process.send_signal(signal.SIGSTOP)
require(upload.wait() == 28, "set-up: curl did not time out")
time.sleep(2)
connection = http.client.HTTPConnection("127.0.0.1", relay.api_port, timeout=60)
connection.request("PUT", f"/v1/kv/{KEY}", b"corrected", {"Authorization": f"Bearer {TOKEN}"})
relay.process.send_signal(signal.SIGCONT)
require(connection.getresponse().status == 200, "set-up: the put was not acknowledged")
time.sleep(3)
value = relay.get(KEY)[1]
finish_check([] if value == "corrected" else [f"the acknowledged value 'corrected' became {value!r}, by an import whose client had exited 2 s before the put"])
