#!/usr/bin/env python3
"""A relay with a retention has a history of many writers, as after months in which each start of an app has drawn one. It restarts several times.
New tablets with 256 MB then join by layers.

Expected: each catches up (B10), as one does with 5 million writers in 82 MiB (performance.md). TEST_CONTROL=1 leaves the restarts out.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL, WRITER_COUNT, WRITERS_PER_HOUR = os.environ.get("TEST_CONTROL") == "1", 900_000, 600
KEY_COUNT, STATE_MIB, CUT_COUNT, WRITES_PER_CUT = 1000, 110, 15, 4200


def import_writers() -> None:
    """Imports a chain of overwrites, each by another writer."""
    cid = relay.put("anchor", "x")["block"]
    digest = base64.b32decode(cid[1:].upper() + "=" * (-len(cid[1:]) % 8))[4:]
    sections, superseded, now = [], [b"\x80"] * KEY_COUNT, int(time.time())
    for index in range(WRITER_COUNT):
        time_ms = now * 1000 - (WRITER_COUNT - index) * 3600_000 // WRITERS_PER_HOUR
        writer = (time_ms // 3600_000 << 40 | random.getrandbits(40)).to_bytes(8, "big")
        block = (b"\xa7\x64time" + encode_cbor_head(0, time_ms) + b"\x66author" + encode_cbor_text(f"van-{index % 4000}") + b"\x66format\x02\x66writer\x48" + writer
                 + b"\x67parents" + encode_links([digest]) + b"\x68sequence\x01\x6aoperations\x81\xa3\x63key" + encode_cbor_text(f"order/{index % KEY_COUNT}")
                 + b"\x65value\x41x\x6asupersedes" + superseded[index % KEY_COUNT])
        digest = hashlib.sha256(block).digest()
        superseded[index % KEY_COUNT] = b"\x81\x50" + time_ms.to_bytes(8, "big") + digest[:8]
        sections.append(encode_varint(36 + len(block)) + b"\x01\x71\x12\x20" + digest + block)
    header = b"\xa2\x65roots" + encode_links([digest]) + b"\x67version\x01"
    relay.call("POST", "/v1/history", encode_varint(len(header)) + header + b"".join(sections))


def write_cut() -> None:
    paths = set(glob.glob(f"{relay.data_directory}/cuts/*"))
    relay.import_chain({"key": f"note/{index % 100}", "value": os.urandom(20).hex()} for index in range(WRITES_PER_CUT))
    wait_until(lambda: set(glob.glob(f"{relay.data_directory}/cuts/*")) - paths, 60, "set-up: a cut")
    wait_for_layers(relay)


def join_tablet(tablet: Node) -> bool:
    """Reports whether the tablet has caught up, or else has been killed."""
    tablet.start()
    wait_until(lambda: tablet.process.poll() is not None or has_converged([relay, tablet]), 120, f"the catch-up of {tablet.name}")
    if tablet.process.poll() is not None:
        return False
    log_message(f"{tablet.name} has a peak RSS of {tablet.get_peak_rss_mib():.0f} MiB;", [line.split("msg=")[1] for line in read_log(tablet).splitlines() if "layers" in line])
    return True


relay, = start_relays(1, flags=["--retention-bytes", "20000000"])
import_writers()
write_overwrites(relay, STATE_MIB << 20, key_count=STATE_MIB * 16, prefix="photo/")
wait_for_layers(relay)
first_tablet = Node("first", peers=[relay], autostart=False)  # A relay prunes only the own writes that a peer has confirmed.
require(join_tablet(first_tablet), "set-up: the first tablet has exited")
wait_until(lambda: relay.get_status()["pruned_blocks"] > 0, 60, "set-up: a prune on the relay")
wipe_node(first_tablet)
for cut_number in range(CUT_COUNT):
    if not IS_CONTROL:
        stop_node(relay)
        relay.start()
    write_cut()
    tablet = Node(f"tablet-{cut_number}", peers=[relay], memory_limit_bytes=TABLET_MEMORY_BYTES, autostart=False)
    if not join_tablet(tablet):
        is_repeated = not join_tablet(tablet)
        finish_check([f"after {cut_number + 1} cuts, {tablet.name} has {count_oom_kills(tablet)} OOM kills; its second start {'fails too' if is_repeated else 'succeeds'}"])
    wipe_node(tablet)
