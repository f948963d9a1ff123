#!/usr/bin/env python3
"""Two tablets ran under one name on different relays, and the operator has switched one off. The fleet view must then describe the remaining one.

Observed: if that is the tablet which logged the shared name, every relay keeps the last report of the other until this one restarts.
TEST_CONTROL=1 gives the second tablet its own name."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
import namespace  # noqa: F401
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
PAIR_COUNT = 5  # The final epochs of a pair depend on a race.


def list_wrong_reports(name: str) -> list[str]:
    reports = [(relay.name, json.loads(line)) for relay in relays for line in relay.send("GET", "/v1/fleet")[1].splitlines()]
    return [f"{relay_name} reports a connected, current tablet as {report}" for relay_name, report in reports
            if report["name"] == name and (report["condition"], report["lag_blocks"]) != ("current", 0)]


relays = start_relays(2)
pairs = [(Node(f"first-{index}", peers=[relays[0]]), Node(f"second-{index}", peers=[relays[1]], autostart=False)) for index in range(PAIR_COUNT)]
wait_for_convergence([*relays, *(first for first, _ in pairs)])
time.sleep(2)
for first, second in pairs:
    if not IS_CONTROL:
        run_cli("fleet", "enroll", CA_DIRECTORY, "--name", first.name, "--role", "tablet", "--out", second.credentials, "--force")
    second.start()
for index in range(200):
    for tablet in itertools.chain(*pairs):
        tablet.send("PUT", f"/v1/kv/{tablet.name}/{index}", b"done")
    time.sleep(0.1)
remaining_tablets = []
for pair in pairs:
    removed_tablet, remaining_tablet = sorted(pair, key=lambda tablet: "share a name" in read_log(tablet))
    stop_node(removed_tablet)
    remaining_tablets.append(remaining_tablet)
relays[0].import_chain(generate_orders(2000, 1))
wait_for_convergence([*relays, *remaining_tablets])
names = [tablet.get_status()["name"] for tablet in remaining_tablets]
poll_until(lambda: not any(map(list_wrong_reports, names)), 70)
finish_check([report for name in names for report in list_wrong_reports(name)])
