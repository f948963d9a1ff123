#!/usr/bin/env python3
"""The journal of a running relay becomes unwritable. The write that has already reached the log must return outcome_unknown over HTTP and
from the CLI. The next one must return storage and stay absent. Both rules must hold after a kill, and the journal must regain its blocks."""
import glob, json, os, pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

relay, = start_relays(1)
journal = pathlib.Path(relay.data_directory, "journal")
failures = []


def break_journal() -> None:
    """Leaves a segment with reserved room, which has no name, and a regular file in place of its directory."""
    relay.put("saved", "done")
    shutil.rmtree(journal)
    journal.touch()


def expect_error(key: str, expected_code: str) -> None:
    status, body, _ = relay.send("PUT", f"/v1/kv/{key}", key.encode())
    error = json.loads(body).get("error", {})
    if status != 507 or error.get("code") != expected_code or error.get("disk_full"):
        failures.append(f"the put of {key} returned {status} {body!r}, expected 507 {expected_code}")


break_journal()
expect_error("unknown-outcome", "outcome_unknown")
expect_error("refused", "storage")
journal.unlink()
break_journal()
result = subprocess.run([BINARY, "put", "--data", relay.data_directory, "cli", "done"], env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
if result.returncode == 0 or "may have been saved" not in result.stderr:
    failures.append(f"dagkv put exited with {result.returncode} and {result.stderr!r}, expected that the write may have been saved")
relay.kill()
journal.unlink()
relay.start()
if relay.get("refused")[0] != 404 or relay.get("saved")[0] != 200:
    failures.append(f"the refused write is visible, or the saved one is not: {describe_node(relay)}")
if not any(b"unknown-outcome" in pathlib.Path(path).read_bytes() for path in glob.glob(f"{journal}/*")):
    failures.append("the journal lacks a visible write that no peer has")
finish_check(failures)
