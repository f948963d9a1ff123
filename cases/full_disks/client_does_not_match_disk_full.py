#!/usr/bin/env python3
"""errors.Is matches the client's errors against the sentinels of package dagkv. A put that a full disk refuses must match ErrDiskFull, which says
that it lacks space, and not only ErrStorage. TEST_CONTROL=1 makes the same call on an embedded node.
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

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
)

func putValue(value []byte) error {
	if os.Getenv("TEST_CONTROL") != "1" {
		_, err := client.New(os.Args[1], os.Getenv("DAGKV_TOKEN")).Put(context.Background(), "orders/1", value)
		return err
	}
	node, err := dagkv.Open(dagkv.Options{DataDirectory: os.Args[2], CredentialsFile: os.Args[3], DisableDiscovery: true, DisableMDNS: true})
	if err != nil {
		panic(err)
	}
	_, err = node.Put(context.Background(), "orders/1", value)
	return err
}

func main() {
	err := putValue([]byte("open"))
	fmt.Println(errors.Is(err, dagkv.ErrDiskFull), err)
}
"""
set_up()
mount_point = mount_tmpfs("disk", 64)
tablet = Node("tablet", initialize=True, data_directory=f"{mount_point}/data")
with open(f"{mount_point}/filler", "wb") as filler:
    filler.write(bytes(shutil.disk_usage(mount_point).free - (4 << 20)))
require(poll_until(lambda: tablet.send("PUT", "/v1/kv/probe", b"x")[0] == 507, 60) is not None, "set-up: the full disk refuses no write")
if os.environ.get("TEST_CONTROL") == "1":
    stop_node(tablet)
with open(f"{WORK_DIRECTORY}/app.go", "w") as file:
    file.write(SOURCE)
result = subprocess.run(["go", "run", f"{WORK_DIRECTORY}/app.go", f"127.0.0.1:{tablet.api_port}", tablet.data_directory, tablet.credentials],
                        env=ENVIRONMENT, capture_output=True, text=True)
require(result.returncode == 0, f"set-up: the app failed: {result.stderr[:300]}")
is_disk_full, message = result.stdout.strip().split(" ", 1)
finish_check([] if is_disk_full == "true" else [f"errors.Is(err, dagkv.ErrDiskFull) is false for: {message}"])
