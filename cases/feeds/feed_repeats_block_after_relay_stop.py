#!/usr/bin/env python3
"""A consumer reads a backlog of patches from the change feed as docs/changes.md says: it processes the lines that a cursor follows, and resumes
from the last cursor. The relay is stopped with SIGTERM during the response, and started again. Each block must be processed exactly once.
So must each block in the output of "dagkv changes --follow".

TEST_CONTROL=1 leaves the relay running.
"""
import collections, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
BLOCK_COUNT, STOP_COUNT = 30000, 3


def read_feed(node: Node, cursor: str, blocks: list[str], on_first_line=lambda: None) -> str:
    """Appends the blocks that a cursor follows, and returns the last cursor."""
    pending = []
    with node.open_response("GET", f"/v1/changes?since={cursor}") as response, contextlib.suppress(OSError, http.client.HTTPException):
        require(response.status == 200, f"set-up: the feed returned {response.status}")
        for index, text in enumerate(response):
            if index == 0:
                on_first_line()
            line = json.loads(text) if text.endswith(b"\n") else {}
            if "cursor" in line:
                blocks += pending
                cursor, pending = line["cursor"], []
            elif "block" in line:
                pending.append(line["block"])
    return cursor


def terminate_node(node: Node) -> None:
    if not IS_CONTROL:
        node.process.terminate()


def restart_node(node: Node) -> None:
    if not IS_CONTROL:
        node.process.wait(60)
        node.start()
        wait_until(lambda: node.send("GET", "/readyz")[0] == 200, 30, "set-up: the restart")


def list_printed_blocks(path: str) -> list[str]:
    with open(path) as file:
        return [json.loads(text)["block"] for text in file if text.startswith('{"block"') and text.endswith("\n")]


def describe_repeats(consumer: str, blocks: list[str]) -> list[str]:
    repeated_count = sum(count > 1 for count in collections.Counter(blocks).values())
    return [] if len(blocks) == len(set(blocks)) == BLOCK_COUNT else [f"{consumer} got {len(blocks)} blocks, {repeated_count} of them twice, expected {BLOCK_COUNT} once each"]


relay, = start_relays(1)
start_cursor = relay.call("GET", "/v1/changes?since=now")["cursor"]
relay.import_chain({"key": f"stock/{index % 3000}", "add": {"/valves": -1}} for index in range(BLOCK_COUNT))

cursor, blocks = start_cursor, []
for _ in range(STOP_COUNT):
    cursor = read_feed(relay, cursor, blocks, lambda: terminate_node(relay))
    restart_node(relay)
read_feed(relay, cursor, blocks)
failures = describe_repeats("the HTTP consumer", blocks)

with open(f"{WORK_DIRECTORY}/changes.jsonl", "w") as output:
    follower = subprocess.Popen([BINARY, "changes", "--follow", "--since", start_cursor, "--data", relay.data_directory], env=ENVIRONMENT, stdout=output, stderr=subprocess.DEVNULL)
fleet._processes.append(follower)
cpu_seconds = relay.get_cpu_seconds()
wait_until(lambda: relay.get_cpu_seconds() > cpu_seconds + 0.1, 30, "set-up: the start of the followed feed", 0.005)
terminate_node(relay)
restart_node(relay)
poll_until(lambda: len(set(list_printed_blocks(output.name))) == BLOCK_COUNT, 40)
failures += describe_repeats("dagkv changes --follow", list_printed_blocks(output.name))
finish_check(["; ".join(failures)] if failures else [])
