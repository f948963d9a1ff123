#!/usr/bin/env python3
"""An app gets the node of a dataset from package mobile, subscribes to it with Watch and WatchIndex, and closes it, which "ends only its subscriptions".
A later write must reach neither listener. Run it from the project's root.

TEST_CONTROL=1 cancels the subscriptions instead.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"fmt"
	"os"
	"time"

	"github.com/norvane/dagkv/mobile"
)

type listener chan string

func (l listener) OnChange(*mobile.Record, string) { l <- "OnChange" }
func (l listener) OnDocument(*mobile.Document)     { l <- "OnDocument" }
func (l listener) OnRemove(string)                 {}
func (l listener) OnCurrent()                      {}
func (l listener) OnError(string)                  {}

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func main() {
	options := mobile.NewOptions(os.Args[1], os.Args[2])
	options.ListenAddress, options.DisableDiscovery, options.DisableMDNS = "", true, true
	options.AddPeer(os.Args[3])
	requireResult(0, options.AddIndex("jobs:orders/:/status"))
	opened := requireResult(mobile.Open(options))
	defer opened.Close()
	requireResult(0, opened.WaitUntilReady(30000))
	dataset, events := requireResult(opened.GetDataset("default")), make(listener, 16)
	watch := requireResult(dataset.Watch("orders/", "", events))
	liveQuery := requireResult(dataset.WatchIndex(mobile.NewIndexQuery("jobs", ""), 0, events))
	if os.Getenv("TEST_CONTROL") == "1" {
		watch.Cancel()
		liveQuery.Cancel()
	} else {
		requireResult(0, dataset.Close())
	}
	requireResult(opened.Put("orders/1", []byte(`{"status":"open"}`)))
	for range 2 {
		select {
		case name := <-events:
			fmt.Println(name)
		case <-time.After(2 * time.Second):
		}
	}
}
"""
relay, = start_relays(1)
tablet = Node("tablet", autostart=False)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", file.name], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
result = subprocess.run([f"{WORK_DIRECTORY}/app", tablet.data_directory, tablet.credentials, f"127.0.0.1:{relay.port}"], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
require(result.returncode == 0, f"set-up: the app failed: {result.stderr[:300]}")
callbacks = sorted(result.stdout.split())
finish_check([f"a write after Close caused the callbacks {callbacks}, expected none"] if callbacks else [])
