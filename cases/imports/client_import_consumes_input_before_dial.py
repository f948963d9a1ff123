#!/usr/bin/env python3
"""An app calls client.Import while its node is restarting, and repeats the call with the same input for as long as the dial is refused,
since nothing was sent. When the call succeeds, every line must be saved. TEST_CONTROL=1 keeps the node running. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

LINE_COUNT = 100
SOURCE = """package main

import (
	"context"
	"errors"
	"log"
	"os"
	"syscall"
	"time"

	"github.com/norvane/dagkv/client"
)

func main() {
	node := client.New(os.Args[1], os.Getenv("DAGKV_TOKEN"))
	for {
		_, err := node.Import(context.Background(), os.Stdin, 0)
		if err == nil {
			return
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			log.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
"""
relay, = start_relays(1)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
is_restarted = os.environ.get("TEST_CONTROL") != "1"
if is_restarted:
    stop_node(relay)
app = subprocess.Popen([f"{WORK_DIRECTORY}/app", f"127.0.0.1:{relay.api_port}"], env=ENVIRONMENT, stdin=subprocess.PIPE)
fleet._processes.append(app)
app.stdin.write("".join(json.dumps({"key": f"orders/{index}", "value": "open"}) + "\n" for index in range(LINE_COUNT)).encode())
app.stdin.close()
time.sleep(1)
if is_restarted:
    relay.start()
require(app.wait(30) == 0, "set-up: the app failed")
saved_count = relay.compute_state_digest()[0]
finish_check([] if saved_count == LINE_COUNT else [f"client.Import returned no error, and {saved_count} of {LINE_COUNT} lines are saved"])
