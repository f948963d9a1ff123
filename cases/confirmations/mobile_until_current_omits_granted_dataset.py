#!/usr/bin/env python3
"""A new tablet is granted a dataset before its first start, in a fleet that has ended the default dataset.
Once WaitUntilCurrent of mobile has succeeded, the app must be able to read an order of that dataset. Five tablets are tried.

TEST_CONTROL=1 first waits until the dataset is listed. Run it from the project's root.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def call_cli(node, *arguments):
    return subprocess.run([BINARY, *arguments, "--data", node.data_directory], env=ENVIRONMENT, capture_output=True, text=True, timeout=90)


def require_cli(node, *arguments):
    result = call_cli(node, *arguments)
    require(result.returncode == 0, f"set-up: dagkv {arguments[0]} failed: {result.stderr.strip()}")
    return result.stdout


def describe_dataset(name, *relays):
    require_cli(relays[0], "fleet", "dataset", CA_DIRECTORY, "--name", name, *[f"--relay={relay.name}=127.0.0.1:{relay.port}" for relay in relays])


def build_app(source):
    path = f"{WORK_DIRECTORY}/app"
    with open(path + ".go", "w") as file:
        file.write(source)
    require(subprocess.run(["go", "build", "-o", path, path + ".go"], env=ENVIRONMENT).returncode == 0, "set-up: the build failed")
    return path


SOURCE = """package main

import (
    "fmt"
    "log"
    "os"
    "time"

    "github.com/norvane/dagkv/mobile"
)

func main() {
    options := mobile.NewOptions(os.Args[1], os.Args[2])
    options.DisableMDNS = true
    options.AddPeer(os.Args[3])
    node, err := mobile.Open(options)
    if err != nil {
        log.Fatal(err)
    }
    defer node.Close()
    for i := 0; i < 300 && os.Getenv("TEST_CONTROL") == "1"; i++ {
        if _, err := node.GetDataset("north"); err == nil {
            break
        }
        time.Sleep(100 * time.Millisecond)
    }
    if err := node.WaitUntilCurrent(30000); err != nil {
        log.Fatal(err)
    }
    north, err := node.GetDataset("north")
    if err == nil {
        _, err = north.Get("orders/1")
    }
    if err != nil {
        fmt.Println(err)
    }
}
"""
set_up()
relay = Node("relay", "relay", initialize=True, discovery=True)
for name in ("north", "south", "default"):
    describe_dataset(name, relay)
    require_cli(relay, "put", "--dataset", name, "orders/1", "open")
app_path, errors = build_app(SOURCE), []
for number in range(5):
    tablet = Node(f"tablet-{number}", autostart=False)
    require_cli(relay, "fleet", "grant", CA_DIRECTORY, "--name", tablet.name, "--write", "north")
    result = subprocess.run([app_path, tablet.data_directory, tablet.credentials, f"127.0.0.1:{relay.port}"], capture_output=True, text=True, timeout=90)
    require(result.returncode == 0, f"set-up: the app failed: {result.stderr.strip()}")
    errors += result.stdout.splitlines()
finish_check([f"WaitUntilCurrent succeeded, and the read then failed on {len(errors)} of 5 tablets, expected 0: {errors[0]}"] if errors else [])
