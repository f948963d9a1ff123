#!/usr/bin/env python3
"""Two offline tablets each set the member "signature" of one order to an attachment of their own. After they have synced, the office patches
another member. The order then shows one signature, and lists the other as a conflict. The relays run with --retention-age 8s, which
stands for the default of 30 days. The tablets are off meanwhile. The office finally resolves the conflict in favour of the losing signature.

Expected: its content can be read, since "content is kept while any live version contains that text, also a conflict, and also as a member
of a document" (docs/attachments.md). TEST_CONTROL=1 leaves out the patch of the other member.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"


@contextlib.contextmanager
def set_up_phase():
    """Prefixes the message of any failure within the block with "set-up:"."""
    try:
        yield
    except SystemExit as error:
        sys.exit(f"set-up: {error}")


KEY, RETENTION_S = "orders/1042", 8

with set_up_phase():
    relays = start_relays(2, flags=["--retention-age", f"{RETENTION_S}s"])
    office, tablets = relays[0], [Node(f"van-{number}", peers=relays) for number in range(2)]
    office.put(KEY, '{"status":"open"}')
    office.call("PUT", "/v1/attachments/unreferenced", os.urandom(1234))
    wait_for_convergence(relays + tablets)
    contents = {}
    for tablet in tablets:
        tablet.call("PUT", "/v1/sync-mode", b'{"mode":"off"}')
    for tablet in tablets:
        # The HTTP API has no WriteAttachment, so the reference is written under a temporary key first.
        content, temporary_key = os.urandom(50_000), f"{KEY}/{tablet.name}.png"
        tablet.call("PUT", f"/v1/attachments/{temporary_key}", content)
        reference = json.loads(tablet.get(temporary_key)[1])
        tablet.call("PATCH", f"/v1/documents/{KEY}", json.dumps({"signature": reference}).encode())
        tablet.delete(temporary_key)
        contents[reference] = content
    for tablet in tablets:
        tablet.call("PUT", "/v1/sync-mode", b'{"mode":"full"}')
    for tablet in tablets:
        run_cli("status", "--data", tablet.data_directory, "--until-current")
    wait_for_convergence(relays + tablets)
    for tablet in tablets:
        stop_node(tablet)
    if not IS_CONTROL:
        office.call("PATCH", f"/v1/documents/{KEY}", b'{"status":"invoiced"}')
    # The removal of this file, which loses its reference later than any signature could, shows that the retention has passed.
    time.sleep(3)
    office.delete("unreferenced")
    wait_until(lambda: not any(glob.glob(f"{relay.data_directory}/attachments/*-1234") for relay in relays), 60, "the collection of an unreferenced file", 0.5)
    document = office.call("GET", f"/v1/documents/{KEY}?conflicts=true")
    log_message(json.dumps(document))
    loser = next(reference for reference in contents if reference != document["value"]["signature"])
    require(loser in json.dumps(document["conflicts"]), "the order does not list the losing signature as a conflict")

office.put(f"{KEY}/chosen.png", json.dumps(loser))
status, content, _ = office.send("GET", f"/v1/attachments/{KEY}/chosen.png")
print(f"observed status {status} for the content of a listed conflict, expected 200")
sys.exit(0 if (status, content) == (200, contents[loser]) else 1)
