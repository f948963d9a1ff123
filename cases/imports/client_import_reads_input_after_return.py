#!/usr/bin/env python3
"""The count of client.Import is exact after a *client.Error, so an app can resume from it. This app imports a file with 1,500 invalid
lines. After each *client.Error it rewinds the file, skips the saved lines and the invalid one, and imports the rest. Every valid line must be
saved in the end. TEST_CONTROL=1 opens the file again instead of rewinding it. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/norvane/dagkv/client"
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	node := client.New(os.Args[1], os.Getenv("DAGKV_TOKEN"))
	file, err := os.Open(os.Args[2])
	requireNoError(err)
	for processedLineCount, errorCount := 0, 0; ; errorCount++ {
		if os.Getenv("TEST_CONTROL") == "1" {
			file, err = os.Open(os.Args[2])
		} else {
			_, err = file.Seek(0, io.SeekStart)
		}
		requireNoError(err)
		lines := bufio.NewReader(file)
		for range processedLineCount {
			_, _ = lines.ReadString('\\n')
		}
		savedCount, err := node.Import(context.Background(), lines, 0)
		if _, isResponse := errors.AsType[*client.Error](err); !isResponse {
			requireNoError(err)
			fmt.Println(errorCount)
			return
		}
		processedLineCount += savedCount + 1
	}
}
"""
LINE_COUNT, INVALID_INDEXES = 100000, range(10, 15001, 10)
relay, = start_relays(1)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
expected_keys = set()
with open(f"{WORK_DIRECTORY}/orders.jsonl", "w") as file:
    for index, operation in enumerate(generate_orders(LINE_COUNT, 1)):
        if index in INVALID_INDEXES:
            del operation["key"]
        else:
            expected_keys.add(operation["key"])
        print(json.dumps(operation), file=file)
result = subprocess.run([f"{WORK_DIRECTORY}/app", f"127.0.0.1:{relay.api_port}", f"{WORK_DIRECTORY}/orders.jsonl"],
                        env=ENVIRONMENT, capture_output=True, text=True, timeout=200)
require(result.returncode == 0, f"set-up: the app failed: {result.stderr[:300]}")
missing_keys = expected_keys - {json.loads(line)["key"] for line in relay.send("GET", "/v1/kv")[1].splitlines()}
finish_check([f"the import ended without an error after {result.stdout.strip()} resumptions, but {len(missing_keys)} of {len(expected_keys)} "
              "valid lines are not saved"] if missing_keys else [])
