#!/usr/bin/env python3
"""After a change of CA, a relay must still start when one of its two revocation files has a flipped bit or is missing, since the other is intact.

It must also start with the files of another node in place of both.
TEST_CONTROL=1 enrols the relays again with the old CA.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *
import pathlib


def revoke_new_tablet(name: str, ca_directory: str) -> None:
    run_cli("fleet", "enroll", ca_directory, "--name", name, "--role", "tablet", "--out", f"{WORK_DIRECTORY}/{name}.credentials")
    run_cli("fleet", "revoke", ca_directory, "--name", name, "--api", f"127.0.0.1:{relays[0].api_port}")
    wait_until(lambda: all(name.encode() in relay.send("GET", "/v1/revocations")[1] for relay in relays), 20, "set-up: revocation")


def get_revocation_path(node: Node, index: int = 0) -> pathlib.Path:
    return pathlib.Path(list_revocation_paths(node)[index])


def check_start(node: Node, description: str) -> list[str]:
    """Returns the faults."""
    with contextlib.suppress(SystemExit):
        node.start()
    if node.process.poll() is not None:
        return [f"{node.name} does not start after {description}: {read_log(node).splitlines()[-1][-240:]}"]
    return [] if b"second" in node.send("GET", "/v1/revocations")[1] else [f"{node.name} has lost a revocation after {description}"]


relays = start_relays(3)
revoke_new_tablet("first", CA_DIRECTORY)
ca_directory = CA_DIRECTORY
if os.environ.get("TEST_CONTROL") != "1":
    run_cli("fleet", "init", ca_directory := f"{CA_DIRECTORY}-new")
for relay in relays:
    stop_node(relay)
    run_cli("fleet", "enroll", ca_directory, "--name", relay.name, "--role", "relay", "--out", relay.credentials, "--force")
    relay.start()
relays.append(Node("later-relay", "relay", peers=relays, ca_directory=ca_directory))
wait_for_convergence(relays)
revoke_new_tablet("second", ca_directory)
for relay in relays:
    stop_node(relay)

content = bytearray(get_revocation_path(relays[1]).read_bytes())
content[content.index(b"second")] ^= 1
get_revocation_path(relays[1]).write_bytes(content)
get_revocation_path(relays[2], 1).unlink()
for index in range(2):
    shutil.copy(get_revocation_path(relays[0]), get_revocation_path(relays[3], index))
finish_check(check_start(relays[1], "one flipped bit in one file") + check_start(relays[2], "the loss of one file") + check_start(relays[3], "a copy of another node's files"))
