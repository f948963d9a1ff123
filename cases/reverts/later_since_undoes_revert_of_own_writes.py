#!/usr/bin/env python3
"""A relay reverts its own write of a plain value. It repeats that with an age as --since, which by then starts after the write.
Expected: the value stays restored. TEST_CONTROL=1 repeats the first time.
"""
import datetime, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import *
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


def get_start_time():
    """Returns a time that is after all earlier writes and before all later ones."""
    time.sleep(0.6)
    start_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(0.1)
    return start_time


relay, = start_relays(1)
revert = ["revert", "--data", relay.data_directory, "--author", relay.name, "--since"]
relay.put("note", "good")
start_time = get_start_time()
relay.put("note", "bad")
later_time = get_start_time()
run_cli(*revert, start_time)
run_cli(*revert, start_time if IS_CONTROL else later_time)
value = relay.get("note")[1]
finish_check([] if value == "good" else [f"after the revert the value is {value}, expected good"])
