"""Shared helpers of the reproductions. Each reproduction exits with 0 when the product behaves correctly."""
import base64, hashlib, os, shutil, socket, subprocess, sys, time
import fleet
from fleet import *

TABLET_MEMORY_BYTES = 256 << 20
START_TIME = time.monotonic()


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f} s]", *parts, flush=True)


def start_relays(count=2, **options):
    set_up()
    relays = [Node("relay-0", "relay", initialize=True, **options)]
    for index in range(1, count):
        relays.append(Node(f"relay-{index}", "relay", peers=relays, **options))
    wait_for_convergence(relays)
    return relays


def build_release(commit):
    """Returns the binary of an earlier commit. RELEASE_DIRECTORY may hold it already, as dagkv-COMMIT."""
    if prebuilt_directory := os.environ.get("RELEASE_DIRECTORY"):
        return f"{prebuilt_directory}/dagkv-{commit}"
    source = f"{WORK_DIRECTORY}/source-{commit}"
    subprocess.run(f"mkdir {source} && git archive {commit} | tar x -C {source} && go -C {source} build -o dagkv ./cmd/dagkv", shell=True, check=True, env=ENVIRONMENT)
    return f"{source}/dagkv"


def poll_until(predicate, timeout_s, interval_s=0.25):
    """Like wait_until, but returns None on timeout."""
    try:
        return wait_until(predicate, timeout_s, "", interval_s)
    except SystemExit as error:
        if str(error) == "terminated":
            raise
        return None


def has_converged(nodes):
    statuses = [node.get_status() for node in nodes]
    return all(s["state"] == "ready" for s in statuses) and len({s["heads_digest"] for s in statuses}) == 1


def stop_node(node):
    node.process.terminate()
    node.process.wait()


def wipe_node(node):
    node.kill()
    shutil.rmtree(node.data_directory)


def make_random_text(size_bytes):
    return base64.b85encode(os.urandom(size_bytes))[:size_bytes].decode()


def write_overwrites(node, total_bytes, value_bytes=64 << 10, key_count=16, prefix="churn/"):
    """Overwrites key_count keys with incompressible values, one block per write."""
    for index in range(total_bytes // value_bytes):
        node.call("PUT", f"/v1/kv/{prefix}{index % key_count:06d}", os.urandom(value_bytes))


def measure_disk_mib(path):
    return int(subprocess.run(["du", "-sm", path], capture_output=True, text=True).stdout.split()[0])


def describe_node(node):
    s = node.get_status()
    return (f"{node.name}: {s['state']}/{s['health']['code']}/{s['health']['severity']} merged={s['merged_blocks']} staged={s['staged_blocks']} "
            f"missing={s['missing_blocks']} pruned={s.get('pruned_blocks')} unreplicated={s['unreplicated_blocks']} heads={s['head_count']} "
            f"received={s['counters']['bytes_received'] / 1e6:.1f}MB duplicates={s['counters']['blocks_duplicate']} "
            f"snapshots={s['counters'].get('snapshots_installed')} snapshot_bytes={s.get('snapshot_bytes')} message={s['health']['message'][:150]!r}")


def read_log(node):
    with open(f"{WORK_DIRECTORY}/{node.name}.log", errors="replace") as log:
        return log.read()


def count_oom_kills(node):
    with open(f"{node.cgroup}/memory.oom_control") as control:
        return int(dict(line.split() for line in control)["oom_kill"])


def open_unread_request(node, path):
    """Sends a GET and never reads the response."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect(("127.0.0.1", node.api_port))
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {TOKEN}\r\n\r\n".encode())
    return connection


def mount_tmpfs(name, size_mib):
    mount_point = f"{WORK_DIRECTORY}/{name}"
    os.mkdir(mount_point)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", mount_point], check=True)
    fleet._mount_points.append(mount_point)
    return mount_point


def encode_cbor_head(major, number):
    if number < 24:
        return bytes([major << 5 | number])
    size = next(size for size in (1, 2, 4, 8) if number < 1 << 8 * size)
    return bytes([major << 5 | {1: 24, 2: 25, 4: 26, 8: 27}[size]]) + number.to_bytes(size, "big")


def encode_cbor_text(text):
    return encode_cbor_head(3, len(text.encode())) + text.encode()


def encode_links(hashes):
    return encode_cbor_head(4, len(hashes)) + b"".join(b"\xd8\x2a\x58\x25\x00\x01\x71\x12\x20" + digest for digest in hashes)


def encode_varint(number):
    encoded = b""
    while number >= 128:
        encoded, number = encoded + bytes([number & 127 | 128]), number >> 7
    return encoded + bytes([number])


def import_concurrent_writes(node, writes, time_ms=None):
    """Imports one block per (author, key, value) as a CAR file. All share one parent, as the writes of offline tablets do."""
    cid = node.put("anchor", "x")["block"]
    parent = base64.b32decode(cid[1:].upper() + "=" * (-len(cid[1:]) % 8))[4:]
    sections, digest = [], None
    for author, key, value in writes:
        block = (b"\xa5\x64time" + encode_cbor_head(0, time_ms or int(time.time() * 1000)) + b"\x66author" + encode_cbor_text(author)
                 + b"\x66format\x01\x67parents" + encode_links([parent]) + b"\x6aoperations\x81\xa3\x63key" + encode_cbor_text(key)
                 + b"\x65value" + encode_cbor_head(2, len(value)) + value + b"\x6asupersedes\x80")
        digest = hashlib.sha256(block).digest()
        sections.append(encode_varint(36 + len(block)) + b"\x01\x71\x12\x20" + digest + block)
    header = b"\xa2\x65roots" + encode_links([digest]) + b"\x67version\x01"
    return node.call("POST", "/v1/history", encode_varint(len(header)) + header + b"".join(sections))


def damage_marker(node, marker):
    """Flips one bit of marker in the log files of node. Returns the count of damaged copies."""
    damaged_count = 0
    for name in os.listdir(f"{node.data_directory}/log"):
        with open(f"{node.data_directory}/log/{name}", "r+b") as file:
            if (offset := file.read().find(marker)) >= 0:
                file.seek(offset)
                file.write(bytes([marker[0] ^ 1]))
                damaged_count += 1
    return damaged_count


def list_block_files(node) -> list[str]:
    """Returns the files of the first store's log and of the journal, and the copy files of an earlier release."""
    directories = [f"{node.data_directory}/{name}" for name in ("log", "journal", "copies")]
    return [f"{directory}/{name}" for directory in directories if os.path.isdir(directory) for name in os.listdir(directory)]


def damage_all_copies(node, marker: bytes) -> int:
    """Flips one bit in each instance of marker in list_block_files, and returns their count."""
    damaged_count = 0
    for path in list_block_files(node):
        with open(path, "r+b") as file:
            content, offset = file.read(), -1
            while (offset := content.find(marker, offset + 1)) >= 0:
                os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
                damaged_count += 1
    return damaged_count


def has_retired_index(node) -> bool:
    """Reports whether the first store is retired, and still has its index."""
    return os.path.exists(f"{node.data_directory}/store-1") and os.path.exists(f"{node.data_directory}/index")


def list_revocation_paths(node) -> list[str]:
    return [f"{node.data_directory}/control/revocations.{index}" for index in range(2)]


def has_saved_revocation(node, name: str) -> bool:
    """Reports whether both files of the control file have the name."""
    for path in list_revocation_paths(node):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            if name.encode() in file.read():
                continue
        return False
    return True


def finish_check(failures):
    for failure in failures:
        print("FAULT:", failure, flush=True)
    sys.exit(1 if failures else 0)
