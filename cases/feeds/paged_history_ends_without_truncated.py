#!/usr/bin/env python3
"""A tablet prunes its log between two pages of mobile ListHistoryPage, and another tablet while a slow client reads GET /v1/history/{key}.
Each history must have all 40 versions, or end with a truncated one, or fail. It must not end early as if it were complete.

TEST_CONTROL=1 writes nothing during the reads, so nothing is pruned. Run it from the project's root.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY, VERSION_COUNT, RETENTION_BYTES = "orders/1", 40, 32 << 20
SOURCE = """package main

import (
    "fmt"
    "log"
    "os"

    "github.com/norvane/dagkv/mobile"
)

func checkError(err error) {
    if err != nil {
        log.Fatal(err)
    }
}

func main() {
    options := mobile.NewOptions(os.Args[1], os.Args[2])
    options.ListenAddress, options.DisableMDNS, options.DisableDiscovery, options.RetentionBytes = "", true, true, 32<<20
    options.AddPeer(os.Args[3])
    node, err := mobile.Open(options)
    checkError(err)
    checkError(node.WaitUntilReady(60000))
    for startAfter := ""; ; {
        var position string
        var limit int
        _, err := fmt.Scan(&position, &limit)
        checkError(err)
        checkError(node.WaitForPosition(position, 60000))
        page, err := node.ListHistoryPage(os.Args[4], startAfter, limit)
        if err != nil {
            fmt.Println("[0, true, false]")
            continue
        }
        isTruncated := false
        for index := range page.Size() {
            record, _ := page.Get(index)
            startAfter, isTruncated = record.Version, isTruncated || record.Truncated
        }
        fmt.Println("[", page.Size(), ",", isTruncated, ",", page.HasMore, "]")
    }
}
"""


def read_mobile_page(limit: int) -> list:
    """Returns the version count of the next page, whether it is truncated or has failed, and HasMore."""
    print(relay.put("marker", "1")["position"], limit, file=app.stdin, flush=True)
    line = app.stdout.readline()
    require(line, "set-up: the app has exited")
    return json.loads(line)


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay], flags=["--retention-bytes", str(RETENTION_BYTES)])
device = Node("mobile", autostart=False)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
app = subprocess.Popen([f"{WORK_DIRECTORY}/app", device.data_directory, device.credentials, f"127.0.0.1:{relay.port}", KEY],
                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
fleet._processes.append(app)
read_mobile_page(1)
for _ in range(VERSION_COUNT):
    relay.call("PUT", f"/v1/kv/{KEY}", os.urandom(400 << 10))  # The HTTP response must exceed the socket buffers.
    time.sleep(0.1)
wait_for_convergence([relay, tablet])
require(read_mobile_page(10) == [10, False, True], "set-up: the first page is incomplete")
response = tablet.open_response("GET", f"/v1/history/{KEY}")
if not IS_CONTROL:
    write_overwrites(relay, 2 * RETENTION_BYTES)
    require(poll_until(lambda: tablet.get_status().get("pruned_blocks", 0) > 50, 60) is not None, "set-up: the tablet did not prune")
time.sleep(5)
failures = []
count, is_reported, has_more = read_mobile_page(0)
while has_more and not is_reported:
    page_count, is_reported, has_more = read_mobile_page(0)
    count += page_count
if 10 + count < VERSION_COUNT and not is_reported:
    failures.append(f"ListHistoryPage ended after {10 + count} of {VERSION_COUNT} versions, without Truncated or an error")
with contextlib.suppress(http.client.IncompleteRead):
    versions = [json.loads(line) for line in response.read().splitlines()]
    if len(versions) < VERSION_COUNT and not any(version.get("truncated") for version in versions):
        failures.append(f"GET /v1/history ended after {len(versions)} of {VERSION_COUNT} versions, without truncated or an error")
finish_check(failures)
