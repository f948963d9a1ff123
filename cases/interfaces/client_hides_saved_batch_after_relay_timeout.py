#!/usr/bin/env python3
"""When only the relay wait fails, client.Apply returns the saved write with an error that matches context.DeadlineExceeded, and "dagkv batch"
says that the block is saved. That must hold for batches of 3,000 and 10,000 operations on an offline tablet. TEST_CONTROL=1 uses 1,000 operations.
Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

func main() {
	operationCount, _ := strconv.Atoi(os.Args[2])
	var operations []dagkv.Operation
	for index := range operationCount {
		operations = append(operations, dagkv.Operation{Key: fmt.Sprintf("client/%d/%d", operationCount, index), Value: []byte("open")})
	}
	node := client.New(os.Args[1], os.Getenv("DAGKV_TOKEN"))
	result, err := node.Apply(context.Background(), operations, client.WithRelayWait(), client.WithTimeout(500*time.Millisecond))
	fmt.Println(result.Block != "" && len(result.Versions.Split()) == operationCount, errors.Is(err, context.DeadlineExceeded), err)
}
"""
operation_counts = [1000] if os.environ.get("TEST_CONTROL") == "1" else [3000, 10000]
relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
relay.kill()
address = f"127.0.0.1:{tablet.api_port}"
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")

failures = []
for operation_count in operation_counts:
    output = subprocess.run([f"{WORK_DIRECTORY}/app", address, str(operation_count)], env=ENVIRONMENT, stdout=subprocess.PIPE, text=True, timeout=60).stdout
    has_write, is_timeout, message = output.strip().split(" ", 2)
    require(tablet.get(f"client/{operation_count}/0") == (200, "open"), f"set-up: the batch is not saved: {message}")
    if (has_write, is_timeout) != ("true", "true"):
        failures.append(f"a batch of {operation_count} operations is saved, but client.Apply gave has_write={has_write} is_timeout={is_timeout}: {message}")
    body = json.dumps({"operations": [{"key": f"cli/{index}", "value": "open"} for index in range(operation_count)]})
    result = subprocess.run([BINARY, "batch", "--api", address, "--wait", "relay", "--timeout", "500ms"],
                            env=ENVIRONMENT, input=body, capture_output=True, text=True, timeout=60)
    if "saved" not in result.stderr:
        failures.append(f"a batch of {operation_count} operations is saved, but dagkv batch printed: {result.stderr.strip()}")
finish_check(failures)
