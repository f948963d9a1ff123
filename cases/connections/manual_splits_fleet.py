#!/usr/bin/env python3
"""The commands of docs/datasets.md, as they are written, split a running fleet and lose no edit, also of a tablet that is offline meanwhile."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from fleet import *

import re

set_up()
north = Node("depot-north", "relay", initialize=True, discovery=True)
south = Node("depot-south", "relay", [north], discovery=True)
office = Node("head-office", "relay", [north], discovery=True)
vans = [Node(f"van-{number}", peers=[relay], discovery=True) for number, relay in ((1, north), (2, north), (3, south))]
north.import_chain({"key": f"{depot}/orders/{number}", "value": '{"status":"open"}'} for depot in ("north", "south") for number in range(1, 1501))
north.put("catalogue/valve", "12.50")
wait_for_convergence([north, south, office, *vans])

with open("docs/datasets.md") as page:
    text = page.read().replace("north.example.com:7420", f"127.0.0.1:{north.port}").replace("south.example.com:7420", f"127.0.0.1:{south.port}")
create, forward, grant, end_default, stop_forwarders, daily_work = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
os.symlink(CA_DIRECTORY, f"{WORK_DIRECTORY}/fleet")
os.mkdir(f"{WORK_DIRECTORY}/bin")
os.symlink(os.path.abspath(BINARY), f"{WORK_DIRECTORY}/bin/dagkv")
shell = subprocess.Popen(["bash", "-e"], cwd=WORK_DIRECTORY, env={**ENVIRONMENT, "PATH": f"{WORK_DIRECTORY}/bin:{os.environ['PATH']}"}, text=True,
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, start_new_session=True)


@atexit.register
def stop_shell():
    with contextlib.suppress(ProcessLookupError):
        os.killpg(shell.pid, signal.SIGKILL)


def run_block(block):
    shell.stdin.write(block + "echo END-OF-BLOCK\n")
    shell.stdin.flush()
    output = ""
    while (line := shell.stdout.readline()) != "END-OF-BLOCK\n":
        require(line, f"a command of this block failed:\n{block}{output[-1000:]}")
        output += line
    print(output[:1500])
    return output


def list_datasets(node):
    return [f"{dataset['name']}:{dataset['access']}" for dataset in node.call("GET", "/v1/datasets")["datasets"]]


def get_order(node, key):
    status, content, _ = node.send("GET", f"/v1/datasets/north/documents/{key}?conflicts=true")
    return json.loads(content) if status == 200 else {"value": None}


def list_conditions(dataset):
    rows = map(json.loads, run_cli("fleet", "status", "--data", north.data_directory, "--dataset", dataset).splitlines())
    return {row["name"]: row["condition"] for row in rows}


vans[1].call("PUT", "/v1/sync-mode", b'{"mode": "off"}')
vans[1].call("PATCH", "/v1/documents/north/orders/2", b'{"note": "offline", "status": "waiting"}')
vans[1].delete("north/orders/3")
vans[1].put("north/orders/new", '{"status":"open"}')

run_block(create)
run_block(forward)
run_block(grant)
wait_until(lambda: get_order(vans[0], "north/orders/1500")["value"], 60, "van-1 has its depot's orders")
vans[0].call("PATCH", "/v1/datasets/north/documents/north/orders/2?wait=relay", b'{"status": "completed"}')
north.kill()
north.start()
run_block(end_default)
wait_until(lambda: list_conditions("default")["van-1"] == "left", 120, "van-1 is listed as having left")
require(list_conditions("default")["van-2"] != "left", "a tablet with unsent writes is listed as having left")
vans[1].call("PUT", "/v1/sync-mode", b'{"mode": "full"}')
wait_until(lambda: all(list_conditions("default")[van.name] == "left" for van in vans), 120, "all tablets are listed as having left")
wait_until(lambda: get_order(north, "north/orders/new")["value"], 60, "the forwarder follows after the restart of its relay")
run_block(stop_forwarders)
for van, depot in zip(vans, ("north", "north", "south")):
    wait_until(lambda: list_datasets(van) == [f"{depot}:write", "catalogue:read"], 60, f"{van.name} holds only its datasets")
output = run_block(daily_work)
require(all(f'{{"dataset":"{name}","block"' in output for name in ("default", "north", "south", "catalogue")), "the feed lacks a dataset")

expected = {"note": "offline", "status": "completed"}
for node in (vans[0], vans[1], office):
    wait_until(lambda: get_order(node, "north/orders/2")["value"] == expected, 60, f"{node.name} merges the late edit")
    conflicts = [(conflict["path"], conflict["value"]) for conflict in get_order(node, "north/orders/2")["conflicts"]]
    require(conflicts == [("/status", "waiting")], f"{node.name} has the conflicts {conflicts}")
    wait_until(lambda: node.send("GET", "/v1/datasets/north/kv")[1].count(b"\n") == 1500 and not get_order(node, "north/orders/3")["value"], 60,
               f"{node.name} has the late deletion and the late order")
require(vans[2].send("GET", "/v1/datasets/north/kv")[0] == 404 and vans[2].send("GET", "/v1/kv")[0] == 404, "van-3 reads a dataset without a grant")
require(vans[2].send("PUT", "/v1/datasets/catalogue/kv/catalogue/valve", b"0")[0] == 403, "van-3 writes a dataset that it may only read")
require(vans[2].send("GET", "/readyz")[0] == 200 and "south: van-3 is" in run_cli("status", "--data", vans[2].data_directory, "--until-current"),
        "a tablet without the default dataset has no status")
