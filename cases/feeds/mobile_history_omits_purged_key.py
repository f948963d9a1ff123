#!/usr/bin/env python3
"""An order is written twice and deleted, and its tombstone is purged. On a tablet that stores all these blocks, mobile ListHistoryPage must list
the three versions, as GET /v1/history/{key} does on the same directory.

TEST_CONTROL=1 keeps the tombstone. Run it from the project's root.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
KEY = "orders/1"
SOURCE = """package main

import (
    "fmt"
    "log"
    "os"

    "github.com/norvane/dagkv/mobile"
)

func main() {
    options := mobile.NewOptions(os.Args[1], os.Args[2])
    options.ListenAddress, options.DisableMDNS, options.SyncMode = "", true, mobile.SyncOff
    node, err := mobile.Open(options)
    if err != nil {
        log.Fatal(err)
    }
    defer node.Close()
    page, err := node.ListHistoryPage(os.Args[3], "", 0)
    if err != nil {
        log.Fatal(err)
    }
    fmt.Println(page.Size())
}
"""
relay, = start_relays(1, flags=[] if IS_CONTROL else ["--tombstone-retention", "2s"])
tablet = Node("tablet", peers=[relay])
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
wait_for_convergence([relay, tablet])
tablet.put(KEY, "open")
tablet.put(KEY, "done")
tablet.delete(KEY)
if not IS_CONTROL:
    require(poll_until(lambda: "ETag" not in tablet.send("GET", f"/v1/kv/{KEY}")[2], 90) is not None, "set-up: no purge")
expected_count = len(tablet.send("GET", f"/v1/history/{KEY}")[1].splitlines())
require(expected_count == 3, f"set-up: the HTTP history has {expected_count} versions, expected 3")
stop_node(tablet)
result = subprocess.run([f"{WORK_DIRECTORY}/app", tablet.data_directory, tablet.credentials, KEY], capture_output=True, text=True, timeout=60)
require(result.returncode == 0, f"set-up: the app failed: {result.stderr.strip()}")
version_count = int(result.stdout)
finish_check([] if version_count == expected_count else [f"ListHistoryPage returned {version_count} versions without an error, expected {expected_count}"])
