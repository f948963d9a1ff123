#!/usr/bin/env python3
"""Live tablets must be current again within 60 s of a late branch, on a relay that carries the same load without one.

A relay with 0.3 of a core serves 67 tablets, while the fleet edits work orders 250 times a second. That is twice the CPU time that it needs.
The links have a round trip of 100 ms, and each is cut every 15 s. Three writers then return with 15,000 offline edits, about 1.5 MB
for each tablet. The load and the cuts go on. Within 60 s after the relay has those edits, nine in ten tablets must lack under 1,500 blocks.
The cap is a cgroup v1 quota, so other work on the machine does not change the relay's share.
With TEST_CONTROL=1 the writers stay offline, and the lag must be that low after 30 s.
"""
import asyncio, concurrent.futures, multiprocessing, os, statistics, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import fleet
from fleet import *
from documents import set_sync_mode
from faults import has_converged, poll_until

TABLET_COUNT, WRITER_COUNT, ORDER_COUNT, LATE_WRITE_COUNT, WRITES_PER_S, TABLET_WRITES_PER_S = 67, 3, 3000, 15_000, 250, 0.25
RELAY_CORES, CUT_INTERVAL_S, MAX_LAG_BLOCKS, RECOVERY_TIMEOUT_S = 0.3, 15, 1500, 60


class OrderGenerator:
    """Work orders of about 1.2 kB. An edit changes the status and the time, and replaces the oldest event, note or reading."""

    def __init__(self, order_count, seed):
        self.random, self.clock_ms = random.Random(seed), 1_799_000_000_000
        self.words = ["".join(self.random.choices("etaoinshrdlucmpgb", k=self.random.randrange(3, 9))) for _ in range(600)]
        self.word_weights = list(itertools.accumulate(1 / rank for rank in range(1, 601)))
        self.orders = [{"id": f"WO-{index:010d}", "status": "open", "updated_at": self.clock_ms,
                        "customer": {"name": self.generate_text(3), "phone": str(self.random.randrange(10**9, 10**10))},
                        "site": {"address": self.generate_text(5), "lat": round(self.random.uniform(47, 55), 5), "lon": round(self.random.uniform(6, 15), 5)},
                        "asset": f"{self.random.getrandbits(48):012x}", "description": self.generate_text(25),
                        **{field: [self.generate_element(field) for _ in range(3)] for field in ("events", "notes", "readings")}} for index in range(order_count)]

    def generate_text(self, word_count):
        return " ".join(self.random.choices(self.words, cum_weights=self.word_weights, k=word_count))

    def generate_element(self, field):
        member = {"events": lambda: {"status": self.random.choice(["assigned", "en_route", "on_site"])},
                  "notes": lambda: {"by": f"tech-{self.random.randrange(4000):04d}", "text": self.generate_text(10)},
                  "readings": lambda: {"name": self.random.choice(["pressure", "flow", "voltage"]), "value": round(self.random.uniform(0, 300), 1)}}[field]()
        return {"at": self.clock_ms - self.random.randrange(10**5), **member}

    def format_order(self, index):
        return {"key": f"orders/depot-{index % 60:02d}/wo-{index:010d}", "value": json.dumps(self.orders[index], separators=(",", ":"))}

    def edit_order(self, indexes):
        index, field = self.random.choice(indexes), self.random.choice(["events", "notes", "readings"])
        order, self.clock_ms = self.orders[index], self.clock_ms + 4
        order.update({"status": self.random.choice(["open", "assigned", "on_site", "completed"]), "updated_at": self.clock_ms,
                      field: order[field][1:] + [self.generate_element(field)]})
        return self.format_order(index)


class DelayedLinks:
    """A process with a TCP proxy to target for each of link_count links. Each has round_trip_s, and is cut every cut_interval_s while that is above 0."""

    def __init__(self, target, link_count, round_trip_s):
        self.ports = [allocate_port() for _ in range(link_count)]
        self.cut_interval_s, self.cut_count = multiprocessing.Value("d", 0), multiprocessing.Value("i", 0)
        process = multiprocessing.Process(target=lambda: asyncio.run(self._serve(target.port, round_trip_s / 2)), daemon=True)
        process.start()

    async def _serve(self, target_port, delay_s):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        loop, connections, generator = asyncio.get_running_loop(), {}, random.Random(1)

        async def forward(reader, writer):
            queue = asyncio.Queue()

            async def write_delayed():
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - loop.time())
                    writer.is_closing() or writer.write(item[1])
                writer.close()
            task = asyncio.create_task(write_delayed())
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    queue.put_nowait((loop.time() + delay_s, data))
            queue.put_nowait((0, b""))
            await task

        async def accept(client_reader, client_writer):
            with contextlib.suppress(OSError):
                server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target_port)
                connections[client_writer.get_extra_info("sockname")[1]] = client_writer, server_writer
                await asyncio.gather(forward(client_reader, server_writer), forward(server_reader, client_writer))
            client_writer.close()
        servers = [await asyncio.start_server(accept, "127.0.0.1", port) for port in self.ports]
        parent_id, next_cut_time, ports = os.getppid(), 0, itertools.cycle(generator.sample(self.ports, len(servers)))
        while os.getppid() == parent_id:
            await asyncio.sleep(0.02)
            if self.cut_interval_s.value > 0 and loop.time() >= next_cut_time:
                next_cut_time = loop.time() + self.cut_interval_s.value / len(self.ports)
                self.cut_count.value += 1
                for writer in connections.pop(next(ports), ()):
                    writer.transport.abort()


class LiveLoad:
    """Edits the orders at indexes, writes_per_s times a second. Each of tablets writes tablet_writes_per_s of those, and office the others."""

    def __init__(self, generator, indexes, office, tablets, writes_per_s, tablet_writes_per_s):
        self.write_count, self.is_stopped, self.pool, self.local = 0, False, concurrent.futures.ThreadPoolExecutor(24), threading.local()
        self.thread = threading.Thread(target=self._run, args=(generator, indexes, office, tablets, writes_per_s, tablet_writes_per_s), daemon=True)
        self.thread.start()

    def _run(self, generator, indexes, office, tablets, writes_per_s, tablet_writes_per_s):
        start_time, tablet_share, writers = time.monotonic(), len(tablets) * tablet_writes_per_s / writes_per_s, itertools.cycle(tablets)
        while not self.is_stopped:
            time.sleep(0.02)
            for _ in range(int((time.monotonic() - start_time) * writes_per_s) - self.write_count):
                self.write_count += 1
                node = next(writers) if generator.random.random() < tablet_share else office
                self.pool.submit(self._put, node, generator.edit_order(indexes))

    def _put(self, node, operation):
        connections = self.local.__dict__.setdefault("connections", {})
        connection = connections.pop(node.name, None) or http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=60)
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("PUT", "/v1/kv/" + operation["key"], operation["value"].encode(), {"Authorization": f"Bearer {TOKEN}"})
            connection.getresponse().read()
            connections[node.name] = connection

    def stop(self):
        self.is_stopped = True
        self.thread.join()
        self.pool.shutdown(cancel_futures=True)


def map_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        return list(pool.map(function, items))


def start_tablets(prefix, ports):
    """Starts a tablet for each of ports, which is its only peer."""
    tablets = [Node(f"{prefix}-{index}", autostart=False) for index in range(len(ports))]
    for tablet, port in zip(tablets, ports):
        tablet.peers = [port]
    map_parallel(Node.start, tablets)
    return tablets


def limit_cpu(node, core_count):
    """Moves node into a cgroup v1 child of the caller's CPU cgroup."""
    with open("/proc/self/cgroup") as groups:
        parents = [path for _, controllers, path in (line.strip().split(":", 2) for line in groups) if "cpu" in controllers.split(",")]
    require(parents and os.access("/sys/fs/cgroup/cpu" + parents[0], os.W_OK), "set-up: no writable cgroup v1 has the controller cpu")
    cgroup = tempfile.mkdtemp(prefix="dagkv-stress-", dir="/sys/fs/cgroup/cpu" + parents[0])
    fleet._cgroups.append(cgroup)
    for name, value in ("cpu.cfs_period_us", 100_000), ("cpu.cfs_quota_us", int(core_count * 100_000)), ("cgroup.procs", node.process.pid):
        with open(f"{cgroup}/{name}", "w") as file:
            file.write(str(value))


def measure_lag():
    """Returns the blocks that a tablet lacks at the 90th percentile, and the median of the tablets' received bytes."""
    office_status, *statuses = map_parallel(Node.get_status, [office, *tablets])
    lags = sorted(office_status["merged_blocks"] - status["merged_blocks"] for status in statuses)
    return lags[int(0.9 * len(lags))], statistics.median(status["counters"]["bytes_received"] for status in statuses)


ENVIRONMENT["GOMAXPROCS"] = "2"
set_up()
generator = OrderGenerator(ORDER_COUNT, seed=1)
office = Node("office", "relay", initialize=True)
office.call("POST", "/v1/import", "".join(json.dumps(generator.format_order(index)) + "\n" for index in range(ORDER_COUNT)).encode())
relay = Node("relay", "relay", peers=[office])
links = DelayedLinks(relay, TABLET_COUNT, 0.1)
tablets, writers = start_tablets("tablet", links.ports), start_tablets("writer", [relay.port] * WRITER_COUNT)
require(poll_until(lambda: has_converged([office, relay, *tablets, *writers]), 120), "set-up: the tablets did not get the initial orders within 120 s")
set_sync_mode(writers, "off")
batches = [[generator.edit_order(range(ORDER_COUNT)) for _ in range(LATE_WRITE_COUNT // WRITER_COUNT)] for _ in writers]
map_parallel(lambda pair: pair[0].import_chain(pair[1]), zip(writers, batches))
limit_cpu(relay, RELAY_CORES)
load = LiveLoad(generator, range(ORDER_COUNT), office, tablets, WRITES_PER_S, TABLET_WRITES_PER_S)
time.sleep(4)
links.cut_interval_s.value = CUT_INTERVAL_S
time.sleep(6)
require(poll_until(lambda: measure_lag()[0] < MAX_LAG_BLOCKS, 20, 1), f"set-up: {RELAY_CORES} of a core does not carry the live load on this machine")

if os.environ.get("TEST_CONTROL") == "1":
    time.sleep(30)
else:
    end_count = office.get_status()["merged_blocks"] + LATE_WRITE_COUNT - load.write_count
    set_sync_mode(writers, "full")
    require(poll_until(lambda: office.get_status()["merged_blocks"] - load.write_count > end_count - WRITES_PER_S, 90, 0.5), "the relays lack the late writes after 90 s")
start_time, samples = time.monotonic(), [measure_lag()]
while samples[-1][0] >= MAX_LAG_BLOCKS and time.monotonic() - start_time < RECOVERY_TIMEOUT_S:
    time.sleep(2)
    samples.append(measure_lag())
elapsed_s = time.monotonic() - start_time
load.stop()
print(f"the lag at p90 went from {samples[0][0]} to {samples[-1][0]} blocks in {elapsed_s:.0f} s, while a tablet received "
      f"{(samples[-1][1] - samples[0][1]) / 1000:.0f} kB; expected under {MAX_LAG_BLOCKS} within {RECOVERY_TIMEOUT_S} s")
sys.exit(int(samples[-1][0] >= MAX_LAG_BLOCKS))
