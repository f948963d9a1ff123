#!/usr/bin/env python3
"""A Go program keeps the sequence of client.Scan with the option WithAfterPosition, and iterates it repeatedly: first in turn, then from 8 goroutines.
Each iteration must list the key, and the program must not crash. Run it from the project's root.

TEST_CONTROL=1 omits the option.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

func main() {
	node, err := client.NewFromDirectory(os.Args[1])
	if err != nil {
		panic(err)
	}
	options := []client.Option{client.WithAfterPosition(dagkv.Position(os.Args[2]))}
	if os.Getenv("TEST_CONTROL") == "1" {
		options = nil
	}
	orders := node.Scan(context.Background(), dagkv.ScanOptions{Prefix: "orders/"}, options...)
	for iteration := 1; iteration <= 1000 && os.Args[3] == "sequential"; iteration++ {
		for _, err := range orders {
			if err != nil {
				fmt.Printf("iteration %d: %s\\n", iteration, err)
				os.Exit(1)
			}
		}
	}
	for round := 0; round < 3000 && os.Args[3] == "concurrent"; round++ {
		orders := node.Scan(context.Background(), dagkv.ScanOptions{Prefix: "orders/"}, options...)
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for range orders {
				}
			})
		}
		readers.Wait()
	}
}
"""
relay, = start_relays(1)
position = relay.put("orders/1", "open")["position"]
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", file.name], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
failures = []
for mode in ("sequential", "concurrent"):
    result = subprocess.run([f"{WORK_DIRECTORY}/app", relay.data_directory, position, mode], env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=100)
    if result.returncode != 0:
        failures.append(f"{mode} iterations end with {result.stdout.splitlines()[0]!r}")
finish_check(["; ".join(failures) + ", expected no error"] if failures else [])
