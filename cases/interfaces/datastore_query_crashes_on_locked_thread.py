#!/usr/bin/env python3
"""A datastore query that is read with `for result := range results.Next()`, the loop that go-datastore documents, must return its entries
from any goroutine. That includes one that is locked to its thread, as in a package's init function, the main goroutine of a GUI program and
every call that enters Go through cgo or gomobile. TEST_CONTROL=1 omits runtime.LockOSThread. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"runtime"

	ds "github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/query"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/datastore"
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func countEntries(store ds.Datastore) (entryCount int) {
	ctx := context.Background()
	requireNoError(store.Put(ctx, ds.NewKey("/orders/1"), []byte("open")))
	results, err := store.Query(ctx, query.Query{Prefix: "/orders"})
	requireNoError(err)
	defer results.Close()
	for result := range results.Next() {
		requireNoError(result.Error)
		entryCount++
	}
	return entryCount
}

func main() {
	requireNoError(dagkv.Init(os.Args[1], os.Args[2]))
	node, err := dagkv.Open(dagkv.Options{DataDirectory: os.Args[1], CredentialsFile: os.Args[2], DisableDiscovery: true, DisableMDNS: true})
	requireNoError(err)
	defer node.Close()
	if os.Getenv("TEST_CONTROL") != "1" {
		runtime.LockOSThread()
	}
	fmt.Println("map", countEntries(ds.NewMapDatastore()))
	fmt.Println("dagkv", countEntries(datastore.New(node)))
}
"""
set_up()
tablet = Node("tablet", autostart=False)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
result = subprocess.run([f"{WORK_DIRECTORY}/app", tablet.data_directory, tablet.credentials], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
require("map 1" in result.stdout, f"set-up: the query of ds.MapDatastore failed: {result.stderr[:300]}")
finish_check([] if result.returncode == 0 and "dagkv 1" in result.stdout else
             [f"the app exited with code {result.returncode} during the query: {' | '.join(result.stderr.splitlines()[:4])}"])
