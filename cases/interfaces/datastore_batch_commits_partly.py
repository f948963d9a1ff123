#!/usr/bin/env python3
"""A datastore batch commits atomically. When a batch that puts the 20 keys of an order and a batch that deletes the same 20 keys commit
concurrently on one node, the order must end with all of its keys or with none. TEST_CONTROL=1 writes the same two batches concurrently with
dagkv.Node.Apply instead. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	ds "github.com/ipfs/go-datastore"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/datastore"
)

const keyCount, maxOrderCount = 20, 1000

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	node, err := dagkv.Open(dagkv.Options{DataDirectory: os.Args[1], CredentialsFile: os.Args[2], Peers: os.Args[3:], DisableDiscovery: true, DisableMDNS: true})
	requireNoError(err)
	requireNoError(node.WaitUntilReady(ctx))
	store := datastore.New(node)
	defer store.Close()
	commitOrder := func(order int, isDelete bool) {
		batch, err := store.Batch(ctx)
		requireNoError(err)
		var operations []dagkv.Operation
		for index := range keyCount {
			operation := dagkv.Operation{Key: fmt.Sprintf("/orders/%d/%d", order, index), Delete: isDelete}
			if isDelete {
				requireNoError(batch.Delete(ctx, ds.NewKey(operation.Key)))
			} else {
				operation.Value = []byte("open")
				requireNoError(batch.Put(ctx, ds.NewKey(operation.Key), operation.Value))
			}
			operations = append(operations, operation)
		}
		if os.Getenv("TEST_CONTROL") == "1" {
			_, err = node.Apply(ctx, operations)
		} else {
			err = batch.Commit(ctx)
		}
		requireNoError(err)
	}
	order, commitDuration := 0, time.Millisecond
	for deadline := time.Now().Add(time.Minute); order < maxOrderCount && time.Now().Before(deadline); order++ {
		var commits sync.WaitGroup
		start, delay := time.Now(), rand.N(commitDuration)
		commits.Go(func() {
			commitOrder(order, false)
			commitDuration = time.Since(start)
		})
		for time.Since(start) < delay { // time.Sleep is too coarse for a commit of under a millisecond.
		}
		commitOrder(order, true)
		commits.Wait()
	}
	last, err := node.Put(ctx, "end", nil)
	requireNoError(err)
	requireNoError(node.WaitForRelay(ctx, last.Block))
	fmt.Println(order)
}
"""
relay, = start_relays(1)
tablet = Node("tablet", autostart=False)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
result = subprocess.run([f"{WORK_DIRECTORY}/app", tablet.data_directory, tablet.credentials, f"127.0.0.1:{relay.port}"],
                        env=ENVIRONMENT, capture_output=True, text=True, timeout=150)
require(result.returncode == 0, f"set-up: the app failed: {result.stderr[:300]}")
key_counts = {}
for line in relay.send("GET", "/v1/kv?prefix=/orders/")[1].splitlines():
    order = json.loads(line)["key"].split("/")[2]
    key_counts[order] = key_counts.get(order, 0) + 1
partial_counts = [key_count for key_count in key_counts.values() if key_count != 20]
finish_check([f"both commits succeeded, but {len(partial_counts)} of {result.stdout.strip()} orders have only some of their 20 keys on the relay: "
              f"key counts {partial_counts[:10]}"] if partial_counts else [])
