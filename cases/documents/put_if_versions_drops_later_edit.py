#!/usr/bin/env python3
"""mobile.Batch.PutIfVersions writes only if the live versions are still those that ListVersions returned, and never drops a later edit. Here
ListVersions returns no version. Then one device writes the key, and another concurrently creates and deletes it. The put must fail with
condition_failed, or the edit must stay live. TEST_CONTROL=1 gives the key a version before ListVersions. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"fmt"
	"os"

	"github.com/norvane/dagkv/mobile"
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	options, key := mobile.NewOptions(os.Args[1], os.Args[2]), os.Args[4]
	options.ListenAddress, options.DisableMDNS, options.DisableDiscovery = "", true, true
	options.AddPeer(os.Args[3])
	node, err := mobile.Open(options)
	requireNoError(err)
	defer node.Close()
	requireNoError(node.WaitUntilReady(30000))
	versions, err := node.ListVersions(key)
	requireNoError(err)
	fmt.Println(versions.Size())
	var position string
	fmt.Scan(&position)
	requireNoError(node.WaitForPosition(position, 30000))
	batch := mobile.NewBatch()
	batch.PutIfVersions(key, []byte("value of the app"), versions)
	write, err := node.Apply(batch)
	if err == nil {
		requireNoError(node.WaitForRelay(write.Block, 30000))
	}
	fmt.Println(err)
}
"""
KEY, EDIT = "orders/1042/schedule", "edit of the dispatcher"
relay, = start_relays(1)
link = Link(relay)
dispatcher, tablet = Node("dispatcher", peers=[link]), Node("tablet", autostart=False)
if os.environ.get("TEST_CONTROL") == "1":
    relay.put(KEY, "first value")
wait_for_convergence([relay, dispatcher])
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
app = subprocess.Popen([f"{WORK_DIRECTORY}/app", tablet.data_directory, tablet.credentials, f"127.0.0.1:{relay.port}", KEY],
                       env=ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
fleet._processes.append(app)
listed_count = app.stdout.readline().strip()
require(listed_count, "set-up: the app did not list the versions")

link.set_enabled(False)
dispatcher.put(KEY, EDIT)
time.sleep(0.05)
relay.put(KEY, "draft")
relay.delete(KEY)
link.set_enabled(True)
wait_for_convergence([relay, dispatcher])


def list_live_values():
    return [version.get("value") for version in relay.call("GET", "/v1/versions/" + KEY)["versions"]]


require(list_live_values() == [None, EDIT], f"set-up: the live values are {list_live_values()}")
apply_error = app.communicate(relay.put("marker", "x")["position"] + "\n", timeout=90)[0].strip()
require(app.returncode == 0, "set-up: the app failed")
finish_check([] if EDIT in list_live_values() else
             [f"PutIfVersions with {listed_count} versions returned {apply_error} while the key had 2 live versions; the live values are now {list_live_values()}"])
