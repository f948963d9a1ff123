#!/usr/bin/env python3
"""One bit flips in a 1 MiB value in the index of an offline, pruned tablet. Four clients read it, and give up after 2 s.
Calls for the intact keys must not wait for those reads.

TEST_CONTROL=1 flips no bit.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def send_with_timeout(method: str, key: str, timeout_s: float, body: bytes | None = None) -> int | None:
    """Returns the HTTP status, or None after timeout_s."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", tablet.api_port, timeout=timeout_s)) as connection, contextlib.suppress(TimeoutError):
        connection.request(method, f"/v1/kv/{key}", body, {"Authorization": f"Bearer {TOKEN}"})
        return connection.getresponse().status


def flip_index_bit(marker: bytes) -> None:
    for path in glob.glob(f"{tablet.data_directory}/index/*.sst"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                file.seek(offset)
                file.write(bytes([marker[0] ^ 1]))
                return
    sys.exit("set-up: no table of the index has the value")


relay = start_relays(1, flags=["--snapshot-min-bytes", "1000000"])[0]
photos = {}
for index in range(50):
    photos[index % 10] = os.urandom(1 << 20)
    relay.call("PUT", f"/v1/kv/photo/{index % 10}", photos[index % 10])
relay.put("order/1", "open")
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
require(tablet.get_counter("snapshots_installed") == 1, "set-up: the tablet took no snapshot")
stop_node(relay), stop_node(tablet)
if not os.environ.get("TEST_CONTROL"):
    flip_index_bit(photos[5][500_000:500_032])
tablet.start()

statuses = []
for _ in range(4):
    threading.Thread(target=lambda: statuses.append(send_with_timeout("GET", "photo/5", 2)), daemon=True).start()
time.sleep(0.5)
failures = []
for method, key, body in (("GET", "order/1", None), ("PUT", "order/2", b"open"), ("GET", "photo/8", None)):
    start_time = time.monotonic()
    status = send_with_timeout(method, key, 120, body)
    duration_s = time.monotonic() - start_time
    log_message(method, key, status, f"{duration_s:.1f} s")
    if status != 200 or duration_s > 5:
        failures.append(f"{method} of the intact key {key} gives {status} after {duration_s:.0f} s, expected 200 within 5 s")
log_message("reads of the damaged key:", statuses)
finish_check(failures)
