#!/usr/bin/env python3
"""A datastore batch puts one archive record, and then deletes the 20,000 keys that it replaces. On a full disk, each of 10 calls of Commit returns ErrDiskFull.
A batch of that size is not atomic, but the deletes that follow the refused put must not be saved. TEST_CONTROL=1 leaves the disk empty.
Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY_COUNT = 20000
SOURCE = """package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	ds "github.com/ipfs/go-datastore"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/datastore"
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx, input := context.Background(), bufio.NewScanner(os.Stdin)
	node, err := dagkv.Open(dagkv.Options{DataDirectory: os.Args[1], CredentialsFile: os.Args[2], Peers: os.Args[3:], DisableDiscovery: true, DisableMDNS: true})
	requireNoError(err)
	requireNoError(node.WaitUntilReady(ctx))
	store := datastore.New(node)
	defer store.Close()
	fmt.Println("ready")
	input.Scan()
	batch, err := store.Batch(ctx)
	requireNoError(err)
	requireNoError(batch.Put(ctx, ds.NewKey("/archive"), []byte("all readings")))
	for index := range KEY_COUNT {
		requireNoError(batch.Delete(ctx, ds.NewKey(fmt.Sprintf("/readings/%d", index))))
	}
	err = batch.Commit(ctx)
	for retryCount := 0; retryCount < 9 && errors.Is(err, dagkv.ErrDiskFull); retryCount++ {
		err = batch.Commit(ctx)
	}
	fmt.Printf("ErrDiskFull=%t: %v\\n", errors.Is(err, dagkv.ErrDiskFull), err)
	input.Scan()
}
""".replace("KEY_COUNT", str(KEY_COUNT))
relay, = start_relays(1)
relay.call("POST", "/v1/import", "".join(json.dumps({"key": f"/readings/{index}", "value": "1"}) + "\n" for index in range(KEY_COUNT)).encode())
mount_point = mount_tmpfs("disk", 128)
tablet = Node("tablet", autostart=False, data_directory=f"{mount_point}/data")
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
app = subprocess.Popen([f"{WORK_DIRECTORY}/app", tablet.data_directory, tablet.credentials, f"127.0.0.1:{relay.port}"],
                       env=ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
fleet._processes.append(app)
require(app.stdout.readline() == "ready\n", "set-up: the app did not start")
with open(f"{mount_point}/filler", "wb") as filler:
    if os.environ.get("TEST_CONTROL") != "1":
        filler.write(bytes(shutil.disk_usage(mount_point).free - (12 << 20)))
time.sleep(12)
print(file=app.stdin, flush=True)
commit_result = app.stdout.readline().strip()
require(commit_result, "set-up: the app exited before Commit returned")
log_message("Commit:", commit_result)
os.remove(f"{mount_point}/filler")
time.sleep(10)
deleted_count = KEY_COUNT - len(relay.send("GET", "/v1/kv?prefix=/readings/")[1].splitlines())
has_archive = bool(relay.send("GET", "/v1/kv?prefix=/archive")[1])
log_message(f"on the relay: deleted_count={deleted_count} has_archive={has_archive}")
finish_check([f"the put of /archive was refused, but {deleted_count} of the {KEY_COUNT} later deletes reached the relay"] if deleted_count and not has_archive else [])
