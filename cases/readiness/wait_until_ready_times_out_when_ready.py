#!/usr/bin/env python3
"""mobile.Node.WaitUntilReady(0) must succeed on a ready node, as WaitForPosition and WaitForRelay do with a timeout of 0 when their conditions
hold. TEST_CONTROL=1 uses a timeout of 1 s. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"fmt"
	"os"
	"strconv"

	"github.com/norvane/dagkv/mobile"
)

func main() {
	options := mobile.NewOptions(os.Args[1], os.Args[2])
	options.ListenAddress, options.DisableMDNS = "", true
	node, err := mobile.Open(options)
	if err != nil || !node.GetStatus().IsReady {
		panic(fmt.Sprint("the node is not ready: ", err))
	}
	timeoutMilliseconds, _ := strconv.ParseInt(os.Args[3], 10, 64)
	failureCount := 0
	for range 1000 {
		if node.WaitUntilReady(timeoutMilliseconds) != nil {
			failureCount++
		}
	}
	fmt.Println(failureCount)
}
"""
set_up()
tablet = Node("tablet", initialize=True, autostart=False)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
timeout_ms = "1000" if os.environ.get("TEST_CONTROL") == "1" else "0"
result = subprocess.run(["go", "run", f"{WORK_DIRECTORY}/app.go", tablet.data_directory, tablet.credentials, timeout_ms], env=ENVIRONMENT, capture_output=True, text=True)
require(result.returncode == 0, f"set-up: the app failed: {result.stderr[:300]}")
finish_check([f"WaitUntilReady({timeout_ms}) failed in {int(result.stdout)} of 1000 calls on a ready node"] if int(result.stdout) else [])
