#!/usr/bin/env python3
"""Only one process at a time can open a data directory, and acknowledged writes survive a restart. An app with an embedded node copies its files
directory with os.CopyFS, as for a diagnostics bundle. "dagkv serve" on that data directory must still be refused. If it is not, both processes
write, and the script counts the acknowledged writes that a restart lacks. TEST_CONTROL=1 omits the copy. Run it from the project's root."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SOURCE = """package main

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"github.com/norvane/dagkv"
)

func main() {
	node, err := dagkv.Open(dagkv.Options{DataDirectory: os.Args[1], CredentialsFile: os.Args[2], DisableDiscovery: true, DisableMDNS: true})
	if err == nil && os.Getenv("TEST_CONTROL") != "1" {
		err = os.CopyFS(os.Args[3], os.DirFS(os.Args[1]))
	}
	fmt.Println(err)
	for keys := bufio.NewScanner(os.Stdin); keys.Scan(); {
		_, err := node.Put(context.Background(), keys.Text(), []byte("done"))
		fmt.Println(err)
	}
	fmt.Println(node.Close())
}
"""
set_up()
tablet = Node("tablet", initialize=True, autostart=False)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
require(subprocess.run(["go", "build", "-o", f"{WORK_DIRECTORY}/app", f"{WORK_DIRECTORY}/app.go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
app = subprocess.Popen([f"{WORK_DIRECTORY}/app", tablet.data_directory, tablet.credentials, f"{WORK_DIRECTORY}/bundle"],
                       env=ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
fleet._processes.append(app)
require((open_error := app.stdout.readline().strip()) == "<nil>", f"set-up: the app failed: {open_error}")
server = subprocess.Popen([BINARY, "serve", "--data", tablet.data_directory, "--credentials", tablet.credentials, "--discovery=false", "--listen", "",
                           "--api", f"127.0.0.1:{tablet.api_port}"], env=ENVIRONMENT, stderr=subprocess.DEVNULL)
fleet._processes.append(server)
require(poll_until(lambda: server.poll() is not None or tablet.send("GET", "/readyz")[0] == 200, 30) is not None, "set-up: dagkv serve neither started nor exited")
if server.poll() is not None:
    finish_check([])

failures, acknowledged_keys = ["a second process opened the data directory of a running node"], []
for index in range(50):
    print(f"app/{index}", file=app.stdin)
    if app.stdout.readline().strip() == "<nil>":
        acknowledged_keys.append(f"app/{index}")
    if tablet.send("PUT", f"/v1/kv/server/{index}", b"done")[0] == 200:
        acknowledged_keys.append(f"server/{index}")
app.communicate(timeout=30)
server.terminate()
server.wait()
tablet.start()
log_message(describe_node(tablet))
if missing_keys := [key for key in acknowledged_keys if tablet.get(key) != (200, "done")]:
    failures.append(f"{len(missing_keys)} of {len(acknowledged_keys)} acknowledged writes are absent after a restart, such as {missing_keys[0]}")
finish_check(failures)
