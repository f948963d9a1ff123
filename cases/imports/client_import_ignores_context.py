#!/usr/bin/env python3
"""The context of client.Import limits its duration, also while the input is a pipe whose producer is idle. A call with a deadline of 1 s must
return within 20 s. TEST_CONTROL=1 keeps the producer writing. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/norvane/dagkv/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	fmt.Println(client.New(os.Args[1], os.Getenv("DAGKV_TOKEN")).Import(ctx, os.Stdin, 0))
}
"""
relay, = start_relays(1)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
app = subprocess.Popen([f"{WORK_DIRECTORY}/app", f"127.0.0.1:{relay.api_port}"], env=ENVIRONMENT, stdin=subprocess.PIPE, bufsize=0)
fleet._processes.append(app)
LINE = b'{"key": "orders/1", "value": "open"}\n'
app.stdin.write(LINE)


def has_returned():
    if os.environ.get("TEST_CONTROL") == "1" and app.poll() is None:
        app.stdin.write(LINE)
    return app.poll() is not None


finish_check([] if poll_until(has_returned, 20) is not None else ["client.Import with a context deadline of 1 s has not returned after 20 s"])
