#!/usr/bin/env python3
"""A tablet must stay under 200 MiB whatever its clients do, also after it has caught up by layers.

Some orders have a report of 1 MB under the next key. The tablet returns from several absences by layers. Twelve clients, which is the limit of scans,
then query an index of the orders, whose results have no report. TEST_CONTROL=1 turns layers off on the tablet.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import set_sync_mode
from faults import *

ABSENCE_COUNT, CUTS_PER_ABSENCE, REPORTS_PER_CUT, REPORT_BYTES = 8, 4, 8, 1_000_000
START_COUNT, QUERY_COUNT, MAX_RSS_MIB = 8, 12, 200
IS_CONTROL = bool(os.environ.get("TEST_CONTROL"))
order_numbers = itertools.count()


def write_cut() -> None:
    """Writes the 8 MiB that make a cut, and waits for it."""
    paths = set(glob.glob(f"{relay.data_directory}/cuts/*"))
    for number in itertools.islice(order_numbers, REPORTS_PER_CUT):
        relay.put(f"orders/{number:05}", json.dumps({"day": 1, "status": "completed"}))
        relay.call("PUT", f"/v1/kv/orders/{number:05}/report", os.urandom(REPORT_BYTES))
    # The overwrite makes the layer smaller than its blocks.
    relay.call("PUT", f"/v1/kv/orders/{number:05}/report", os.urandom(REPORT_BYTES))
    wait_until(lambda: set(glob.glob(f"{relay.data_directory}/cuts/*")) - paths, 60, "set-up: a cut")


def is_tablet_idle() -> bool:
    cpu_seconds = tablet.get_cpu_seconds()
    time.sleep(2)
    return tablet.get_cpu_seconds() - cpu_seconds < 0.1


relay, = start_relays(1)
relay.import_chain({"key": f"orders/open-{number}", "value": json.dumps({"day": 2, "notes": make_random_text(500)})} for number in range(2000))
flags = ["--index", "days:orders/:/day", *(["--snapshot-min-bytes", "-1"] if IS_CONTROL else [])]
tablet = Node("tablet", peers=[relay], flags=flags, memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
for _ in range(ABSENCE_COUNT):
    set_sync_mode([tablet], "off")
    for _ in range(CUTS_PER_ABSENCE):
        write_cut()
    wait_for_layers(relay)
    set_sync_mode([tablet], "full")
    wait_for_convergence([relay, tablet])
file_count = len(glob.glob(f"{tablet.data_directory}/layers/*"))
require(IS_CONTROL or file_count >= ABSENCE_COUNT, f"set-up: the tablet has only {file_count} layer files")
expected_count = len(relay.send("GET", "/v1/documents")[1].splitlines())

# Scans are suspended more often while the store's index has uncompacted runs or has received a large value since the start.
for _ in range(START_COUNT):
    stop_node(tablet)
    tablet.start()
    wait_until(is_tablet_idle, 60, "set-up: an idle tablet")
    start_rss_mib = tablet.get_peak_rss_mib()
    try:
        responses = [tablet.open_response("GET", "/v1/indexes/days") for _ in range(QUERY_COUNT)]
        document_counts = [len(response.read().splitlines()) for response in responses]
    except (OSError, http.client.HTTPException) as error:
        finish_check([f"a query has failed with {error!r}; the tablet was killed {count_oom_kills(tablet)} times for its memory"])
    require(set(document_counts) == {expected_count}, f"the queries have returned {document_counts} documents, expected {expected_count}")
    log_message(f"{file_count} layer files, {start_rss_mib:.0f} MiB before the queries, {tablet.get_peak_rss_mib():.0f} MiB after them")
    if tablet.get_peak_rss_mib() > MAX_RSS_MIB:
        finish_check([f"the tablet has used {tablet.get_peak_rss_mib():.0f} MiB, limit {MAX_RSS_MIB}"])
