#!/usr/bin/env python3
"""A tablet that catches up by layers after each of several absences must give only right answers, whatever interrupts it.

The relay writes one chain of puts and deletes, so each state is that after a prefix of the chain. Clients of the tablet record gets, scans
and a watch throughout. Both nodes also put and patch the same keys during each absence. At the end the relay loses its disk, and the
tablet's layers have the last copy. TEST_CONTROL=1 injects no fault.
"""
import bisect, collections, glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from documents import patch_document, read_document
from faults import *

KEY_COUNT, WRITES_PER_CUT, CUTS_PER_ABSENCE, LINK_BYTES_PER_S = 8000, 4200, 5, 400_000
NETWORK_ERRORS = (OSError, http.client.HTTPException)
ORDERS = [(order["key"], json.loads(order["value"])) for order in generate_orders(KEY_COUNT, 1)]
generator, is_stopped, failures = random.Random(1), threading.Event(), []
# chain has (key, value or None), and numbers_by_key the indexes into it. A response is (key or None for a scan, {key: value}).
chain, numbers_by_key, responses = [], collections.defaultdict(list), []
mirror, is_damage_injected = {}, False


def write_orders(orders) -> None:
    first = len(chain)
    for key, members in orders:
        numbers_by_key[key].append(len(chain))
        is_deleted = first > 0 and generator.random() < 0.05
        chain.append((key, None if is_deleted else json.dumps({**members, "number": len(chain), "token": generator.randbytes(24).hex()}, separators=(",", ":"))))
    relay.import_chain({"key": key, **({"delete": True} if value is None else {"value": value})} for key, value in chain[first:])


def edit_orders(count: int) -> None:
    write_orders([ORDERS[int(KEY_COUNT * generator.random() ** 3)] for _ in range(count)])


def write_cuts() -> None:
    """Waits for each cut, since a builder that lags would take only the last one."""
    for _ in range(CUTS_PER_ABSENCE):
        paths = set(glob.glob(f"{relay.data_directory}/cuts/*"))
        edit_orders(WRITES_PER_CUT)
        wait_until(lambda: set(glob.glob(f"{relay.data_directory}/cuts/*")) - paths, 60, "set-up: a cut")
    wait_for_layers(relay)


def check_status(status: int, request: str) -> None:
    if status not in (200, 404, 503) and not (status == 500 and is_damage_injected):
        failures.append(f"{request} has returned {status}")


def scan_orders(node) -> dict[str, dict] | None:
    status, content, _ = node.send("GET", "/v1/kv?prefix=order/")
    check_status(status, "a scan")
    return {row["key"]: row for row in map(json.loads, content.splitlines())} if status == 200 else None


def run_reader() -> None:
    while not is_stopped.wait(0.02):
        key = ORDERS[int(KEY_COUNT * random.random() ** 3)][0]
        with contextlib.suppress(*NETWORK_ERRORS):
            if random.random() < 0.05:
                if (rows := scan_orders(tablet)) is not None:
                    responses.append((None, {key: row["value"] for key, row in rows.items()}))
                continue
            status, value = tablet.get(key)
            check_status(status, f"a get of {key}")
            if status in (200, 404):
                responses.append((key, {key: value}))


def run_watcher() -> None:
    """Keeps mirror, and starts it again once a replaced disk has voided its cursor."""
    global mirror
    cursor = None
    while not is_stopped.wait(0.1):
        with contextlib.suppress(*NETWORK_ERRORS), tablet.open_response("GET", "/v1/watch?prefix=order/" + (f"&cursor={cursor}" if cursor else "")) as response:
            if response.status == 410:
                cursor = None
            if response.status != 200:
                continue
            if cursor is None:
                if (rows := scan_orders(tablet)) is None:
                    continue
                mirror, event_versions, cursor = rows, {}, response.headers["Dagkv-Cursor"]
            event = {}
            while (line := response.readline()).endswith(b"\n"):
                if line != b"\n":
                    name, _, event[name] = line[:-1].partition(b": ")
                    continue
                if "key" in (row := json.loads(event.get(b"data", "{}"))):
                    if row["version"] < event_versions.get(row["key"], ""):
                        failures.append(f"the watch of {row['key']} has gone backwards")
                    event_versions[row["key"]] = row["version"]
                    mirror[row["key"]] = max(row, mirror.get(row["key"], row), key=lambda candidate: candidate["version"])
                cursor, event = event.get(b"id", b"").decode() or cursor, {}


def find_value(key: str, length: int) -> str | None:
    """Returns the value of key after the first length writes."""
    index = bisect.bisect_left(numbers_by_key[key], length)
    return chain[numbers_by_key[key][index - 1]][1] if index else None


def check_responses() -> None:
    """Each response must be that of a prefix of the chain, and no shorter one than an earlier response needs. The reader sends one request at a time."""
    length = KEY_COUNT
    for key, values in responses:
        keys = [key] if key else numbers_by_key
        shown = max([length] + [json.loads(value)["number"] + 1 for value in values.values() if value])
        for absent_key in (candidate for candidate in keys if values.get(candidate) is None and find_value(candidate, shown) is not None):
            shown = max(shown, next((number + 1 for number in numbers_by_key[absent_key] if number >= shown and chain[number][1] is None), 0))
        wrong_keys = [candidate for candidate in keys if values.get(candidate) != find_value(candidate, shown)]
        if wrong_keys:
            failures.append(f"a {'get' if key else 'scan'} has returned {values.get(wrong_keys[0])} for {wrong_keys[0]}, expected the state after {shown} writes")
            return
        length = shown


def count_layer_installations() -> int:
    return read_log(tablet).count("installed layers")


def wait_for_download() -> None:
    wait_until(lambda: tablet.get_status().get("snapshot_bytes") or count_layer_installations() > installation_count, 60, "set-up: the download")


def kill_during_download() -> None:
    wait_for_download()
    tablet.kill()
    tablet.start()


def pause_during_download() -> None:
    wait_for_download()
    tablet.process.send_signal(signal.SIGSTOP)
    edit_orders(500)
    tablet.process.send_signal(signal.SIGCONT)


def kill_relay_during_download() -> None:
    wait_for_download()
    relay.kill()
    relay.start()


def damage_largest_layer() -> None:
    global is_damage_injected
    is_damage_injected = True
    tablet.kill()
    path = max(glob.glob(f"{tablet.data_directory}/layers/*"), key=os.path.getsize)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), os.path.getsize(path) // 2)
    tablet.start()


def restore_backup() -> None:
    tablet.call("GET", "/v1/until-current")
    wipe_node(tablet)
    run_cli("restore", "--data", tablet.data_directory, f"{WORK_DIRECTORY}/backup.tar")
    tablet.start()


def wipe_tablet() -> None:
    tablet.call("GET", "/v1/until-current")
    wipe_node(tablet)
    tablet.start()


def check_concurrent_writes(node, round_count: int) -> None:
    expected = {f"{author.name}-{number}": number for author in (relay, tablet) for number in range(round_count)}
    if (document := read_document(node, "form")[0]) != expected:
        failures.append(f"{node.name} has the document {document}, expected {expected}")
    values = sorted(version["value"] for version in node.call("GET", "/v1/versions/contended")["versions"])
    if values != [f"{author.name} {round_count - 1} " * 20 for author in (relay, tablet)]:
        failures.append(f"{node.name} has the versions {values}, expected the last put of each node")


relay = start_relays(1)[0]
write_orders(ORDERS)
write_cuts()
link = Link(relay, LINK_BYTES_PER_S)
tablet = Node("tablet", peers=[link], flags=["--retention-bytes", "200000"], memory_limit_bytes=TABLET_MEMORY_BYTES)
wait_for_convergence([relay, tablet])
for target in (run_reader, run_watcher):
    threading.Thread(target=target, daemon=True).start()

FAULTS = [kill_during_download, restore_backup, wipe_tablet, pause_during_download, kill_relay_during_download, damage_largest_layer]
for round_number, inject_fault in enumerate(FAULTS):
    if inject_fault is restore_backup:
        with open(f"{WORK_DIRECTORY}/backup.tar", "wb") as backup:
            backup.write(tablet.send("GET", "/v1/backup")[1])
    link.set_enabled(False)
    for author in (relay, tablet):
        author.put("contended", f"{author.name} {round_number} " * 20)
        patch_document(author, "form", {f"{author.name}-{round_number}": round_number})
    write_cuts()
    installation_count = count_layer_installations()
    link.set_enabled(True)
    tablet.call("POST", "/v1/network-changed")
    if not os.environ.get("TEST_CONTROL"):
        inject_fault()
    edit_orders(100)
    wait_for_convergence([relay, tablet])
    require(count_layer_installations() > installation_count, f"set-up: the tablet has taken no layers in the round of {inject_fault.__name__}")
    wait_until(lambda: scan_orders(tablet) is not None and tablet.call("POST", "/v1/verify")["ok"], 120, "the repair of the tablet", 1)
    check_concurrent_writes(tablet, round_number + 1)
    require_equal_state([relay, tablet])
    log_message(inject_fault.__name__, len(glob.glob(f"{tablet.data_directory}/layers/*")), "layer files;", describe_node(tablet))

require(glob.glob(f"{tablet.data_directory}/layers/*"), "set-up: the tablet has no layer file")
wipe_node(relay)
relay.start()
wait_for_convergence([relay, tablet])
check_concurrent_writes(relay, len(FAULTS))
expected_values = {key: value for key in numbers_by_key if (value := find_value(key, len(chain)))}
for name, read_rows in (("relay", lambda: scan_orders(relay)), ("tablet", lambda: scan_orders(tablet)), ("watch", lambda: dict(mirror))):
    if poll_until(lambda: {key: row["value"] for key, row in read_rows().items() if "value" in row} == expected_values, 30) is None:
        failures.append(f"the {name} does not end with the last value of each key")
is_stopped.set()
check_responses()
log_message(f"{len(responses)} responses, {count_layer_installations()} installations of layers")
finish_check(failures[:10] + [f"the tablet was killed {count} times for its memory" for count in [count_oom_kills(tablet)] if count])
