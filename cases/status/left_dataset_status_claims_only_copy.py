#!/usr/bin/env python3
"""An app keeps the mobile node of its depot's dataset. The technician is moved, and the tablet erases that dataset.
The status of the kept node must not say that it is ready, or that the device keeps the dataset.

TEST_CONTROL=1 reads the status of the opened node. Run it from the project's root.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from fleet import _processes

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

func waitUntil(condition func() bool) {
    for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(50 * time.Millisecond) {
        if time.Now().After(deadline) {
            log.Fatal("timeout")
        }
    }
}

func main() {
    options := mobile.NewOptions(os.Args[1], os.Args[2])
    options.DisableMDNS = true
    options.AddPeer(os.Args[3])
    node, err := mobile.Open(options)
    if err != nil {
        log.Fatal(err)
    }
    defer node.Close()
    var north *mobile.Node
    waitUntil(func() bool { north, err = node.GetDataset("north"); return err == nil && north.GetStatus().IsReady })
    fmt.Println("ready")
    waitUntil(func() bool { _, err = node.GetDataset("north"); return err != nil })
    time.Sleep(2 * time.Second)
    if os.Getenv("TEST_CONTROL") == "1" {
        fmt.Println(false, node.GetStatus().Action)
        return
    }
    fmt.Println(north.GetStatus().IsReady, north.GetStatus().Action)
}
"""
set_up()
relay = Node("relay", "relay", initialize=True, discovery=True)
for name in ("north", "south", "default"):
    describe_dataset(name, relay)
    require_cli(relay, "put", "--dataset", name, "orders/1", "open")
tablet = Node("tablet", autostart=False)
require_cli(relay, "fleet", "grant", CA_DIRECTORY, "--name", tablet.name, "--write", "north")
app = subprocess.Popen([build_app(SOURCE), tablet.data_directory, tablet.credentials, f"127.0.0.1:{relay.port}"], stdout=subprocess.PIPE, text=True)
_processes.append(app)
require(app.stdout.readline() == "ready\n", "set-up: the app is not ready")
require_cli(relay, "fleet", "grant", CA_DIRECTORY, "--name", tablet.name, "--write", "south")
status = app.stdout.readline().strip()
require(status, "set-up: the tablet has not left the dataset")
finish_check([f"IsReady and Action of the erased dataset are: {status}; expected false, and no claim of a copy"] if status.startswith("true") or "keeps it" in status else [])
