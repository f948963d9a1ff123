#!/usr/bin/env python3
"""A client writes a key on the relay, and passes the position as `after` to an import, and then to a revert, on a tablet that has yet to receive it.
Each request has a ticket and grace_period=0, as those of the CLI and the Go client.
Expected: the import supersedes the awaited value, and the revert undoes it. TEST_CONTROL=1 takes each ticket once the write has arrived.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def write_and_make_query(key):
    """Writes key on the relay, and returns the query of a request that follows that write on the tablet."""
    set_sync_mode([tablet], "off")
    position = relay.put(key, "first")["position"]
    write_time = time.time()
    wait_until(lambda: time.time() > write_time + 0.01, 10, "set-up: a later time than that of the write")
    if IS_CONTROL:
        set_sync_mode([tablet], "full")
        wait_for_convergence([relay, tablet])
    ticket = tablet.call("GET", "/v1/ticket")["ticket"]
    set_sync_mode([tablet], "full")
    return f"after={position}&timeout=60s&ticket={ticket}&grace_period=0"


relay, = start_relays(1)
tablet = Node("tablet", peers=[relay])
wait_for_convergence([relay, tablet])
failures = []
tablet.call("POST", f"/v1/import?{write_and_make_query('imported')}", b'{"key":"imported","value":"second"}')
if (values := [version["value"] for version in tablet.call("GET", "/v1/versions/imported")["versions"]]) != ["second"]:
    failures.append(f"after the import the live values are {values}, expected ['second']")
result = tablet.call("POST", f"/v1/revert?author={relay.name}&since=2020-01-01T00:00:00Z&prefix=reverted&{write_and_make_query('reverted')}")
if result.get("outcome") != "deleted":
    failures.append(f"the result of the revert is {result}, expected the outcome deleted")
finish_check(failures)
