#!/usr/bin/env python3
"""Each earlier release writes values, conflicts, tombstones, values of 1 MiB and unreplicated writes. The current release then opens its data directories,
restores its backups and imports its CAR files. Each must have every live version with its ID, time, author and bytes, must pass `dagkv verify`, and must upload its unreplicated writes.

The fleets run the first release, the second, the first followed by the second, the third, and the fourth.
One tablet of each has joined by snapshot, and one is killed instead of stopped.
TEST_CONTROL=1 opens the same data with the release that wrote it."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
MAX_VALUE_BYTES = 1 << 20
State = dict[str, list[tuple]]
failures: list[str] = []


def decode_value(record: dict) -> bytes | None:
    if "value_base64" in record:
        return base64.b64decode(record["value_base64"])
    return record["value"].encode() if "value" in record else None


def read_lines(node: Node, path: str) -> list[dict]:
    status, content, _ = node.send("GET", path)
    require(status == 200, f"{node.name}: GET {path} returned {status}: {content[:100]}")
    return [json.loads(line) for line in content.splitlines()]


def read_state(node: Node, keys: list[str]) -> State:
    """Returns the scan, the conflict list and the live versions of keys. A tombstone has the value None."""
    state = {f"scan of {record['key']}": [(record["version"], decode_value(record))] for record in read_lines(node, "/v1/kv")}
    state["conflict list"] = [(record["key"],) for record in read_lines(node, "/v1/conflicts")]
    for key in keys:
        status, content, _ = node.send("GET", "/v1/versions/" + urllib.parse.quote(key))
        versions = json.loads(content)["versions"] if status == 200 else []
        state[key] = [(version["version"], version["time"], version["author"], decode_value(version)) for version in versions]
    return state


class ReleasedFleet:
    """A relay and two tablets. expected_values has the live values that each key must have once they have converged."""

    def __init__(self, commits: list[str]) -> None:
        self.name, self.binary = "-".join(commits), build_release(commits[0])
        self.ca_directory = f"{WORK_DIRECTORY}/{self.name}-ca"
        self.expected_values: dict[str, set[bytes | None]] = {}
        run_cli("fleet", "init", self.ca_directory, binary=self.binary)
        self.relay = self.create_node("relay", "relay", initialize=True)
        # The first release serves a snapshot only of blocks that a second relay has.
        second_relay = self.create_node("second-relay", "relay", peers=[self.relay])
        self.links = [Link(self.relay), Link(self.relay)]
        self.killed = self.create_node("killed", peers=self.links[:1])
        self.pruned = self.create_node("pruned", peers=self.links[1:])
        self.nodes = [self.relay, self.killed, self.pruned]
        wait_for_convergence([*self.nodes, second_relay])
        self.links[1].set_enabled(False)
        self.write_values(self.relay, "early")
        self.relay.import_chain(generate_orders(300, 1, 100))
        self.relay.import_chain({"key": f"churn/{index % 16}", "value": make_random_text(4096)} for index in range(8000))
        wait_for_convergence([self.relay, second_relay, self.killed])
        self.links[1].set_enabled(True)
        wait_for_convergence(self.nodes)
        wait_until(lambda: self.pruned.get_counter("snapshots_installed") == 1, 10, "set-up: the tablet has taken a snapshot")
        for commit in commits:
            self.binary = build_release(commit)
            for node in [*self.nodes, second_relay]:
                restart_node(node, self.binary)
            self.set_connected(True)
            wait_for_convergence(self.nodes)
            self.set_connected(False)
            self.write_conflicts(f"{commit}/merged")
            self.set_connected(True)
            wait_for_convergence([*self.nodes, second_relay])
            self.set_connected(False)
            self.write_conflicts(f"{commit}/unreplicated")
            for node in self.nodes:
                self.write_values(node, f"{commit}/{node.name}")
        wait_for_convergence([self.relay, second_relay])
        self.second_relay = second_relay
        # The writes so far are in a checkpoint after this restart, and the next ones are only in the log.
        restart_node(self.killed, self.binary)
        self.write_values(self.killed, "last")
        self.write_value(self.killed, "early/text", None)
        self.write_value(self.pruned, "early/deleted", b"written again")

    def create_node(self, name: str, role: str = "tablet", **options: object) -> Node:
        return Node(f"{self.name}-{name}", role, ca_directory=self.ca_directory, binary=self.binary, **options)

    def set_connected(self, is_connected: bool) -> None:
        for link in self.links:
            link.set_enabled(is_connected)

    def write_value(self, node: Node, key: str, value: bytes | None) -> None:
        node.call("DELETE" if value is None else "PUT", "/v1/kv/" + urllib.parse.quote(key), value)
        self.expected_values[key] = {value}

    def write_values(self, node: Node, prefix: str) -> None:
        values = {"text": "é \U0001f527".encode(), "empty": b"", "binary": bytes(range(256)), "large": os.urandom(MAX_VALUE_BYTES),
                  "compressible": b"a" * MAX_VALUE_BYTES, "deleted": None, "k" * 900: b"long key"}
        for name, value in values.items():
            self.write_value(node, f"{prefix}/{name}", b"superseded")
            self.write_value(node, f"{prefix}/{name}", value)

    def write_conflicts(self, prefix: str) -> None:
        conflicts = {"values": [b"a", b"b", b"c"], "delete-wins": [b"a", b"b", None], "delete-loses": [None, b"b", b"c"], "large": [os.urandom(MAX_VALUE_BYTES) for _ in range(3)]}
        for name, values in conflicts.items():
            for node, value in zip(self.nodes, values):
                self.write_value(node, f"{prefix}/{name}", value)
            self.expected_values[f"{prefix}/{name}"] = set(values)

    def check_state(self, node: Node, expected: State, description: str) -> None:
        actual = read_state(node, list(self.expected_values))
        if differing := sorted(key for key in actual.keys() | expected.keys() if actual.get(key) != expected.get(key)):
            key = differing[0]
            failures.append(f"{description}: {len(differing)} entries differ; {key[:80]} is {str(actual.get(key))[:200]}, expected {str(expected.get(key))[:200]}")
        result = subprocess.run([node.binary, "verify", "--data", node.data_directory], env=ENVIRONMENT, capture_output=True, text=True)
        if result.returncode != 0:
            failures.append(f"{description}: verify exits with {result.returncode}, expected 0: {(result.stdout + result.stderr)[-300:]}")

    def check_merged_state(self, nodes: list[Node], description: str) -> State:
        if poll_until(lambda: has_converged(nodes), 60) is None:
            finish_check([*failures, f"{description}: no convergence within 60 s: {[describe_node(node) for node in nodes]}"])
        state = read_state(nodes[0], list(self.expected_values))
        for key, values in self.expected_values.items():
            if len(state[key]) != len(values) or {version[-1] for version in state[key]} != values:
                failures.append(f"{description}: {key[:80]} has {str(state[key])[:300]}, expected {str(values)[:100]}")
        for node in nodes:
            self.check_state(node, state, f"{description}, {node.name}")
        return state


def restart_node(node: Node, binary: str) -> None:
    stop_node(node)
    node.binary = binary
    node.start()


def check_release(commits: list[str]) -> None:
    released = ReleasedFleet(commits)
    states = {node: read_state(node, list(released.expected_values)) for node in released.nodes}
    for node in released.nodes:
        run_cli("backup", "--data", node.data_directory, f"{node.data_directory}.tar", binary=released.binary)
    for node in released.relay, released.killed:
        run_cli("export", "--format", "car", "--data", node.data_directory, f"{node.data_directory}.car", binary=released.binary)
    if not IS_CONTROL:
        released.binary = BINARY

    released.killed.kill()
    for node in [*released.nodes, released.second_relay]:
        restart_node(node, released.binary)
    for node in released.nodes:
        released.check_state(node, states[node], f"the directory of {node.name}")
    for node in released.killed, released.pruned:
        if node.get_status()["unreplicated_blocks"] == 0:
            failures.append(f"the directory of {node.name}: unreplicated_blocks is 0, expected its offline writes")
    released.set_connected(True)
    merged_state = released.check_merged_state([*released.nodes, released.second_relay], "the upgraded fleet")
    for node in [*released.nodes, released.second_relay]:
        node.kill()

    released.set_connected(False)
    for node in released.nodes:
        shutil.rmtree(node.data_directory)
        run_cli("restore", f"{node.data_directory}.tar", "--data", node.data_directory, binary=released.binary)
        node.flags = ["--force-ready"]
        node.start()
        wait_for_convergence([node])
        released.check_state(node, states[node], f"the backup of {node.name}")
    released.set_connected(True)
    released.check_merged_state(released.nodes, "the restored fleet")
    released.check_state(released.relay, merged_state, "the restored fleet")
    for node in released.nodes:
        node.kill()

    for node in released.relay, released.killed:
        importer = released.create_node(f"importer-{node.port}", "relay")
        run_cli("import", "--format", "car", "--data", importer.data_directory, f"{node.data_directory}.car", binary=released.binary)
        importer.flags = ["--force-ready"]
        restart_node(importer, released.binary)
        wait_for_convergence([importer])
        released.check_state(importer, states[node], f"the CAR file of {node.name}")
        importer.kill()
    log_message(f"{released.name}: {len(merged_state)} entries compared, {len(merged_state['conflict list'])} conflicts, {len(failures)} failures so far")


set_up()
for release_commits in ["fbfa372"], ["caf0db8"], ["fbfa372", "caf0db8"], ["47eee03"], ["2bb644c"]:
    check_release(release_commits)
finish_check(failures)
