#!/usr/bin/env python3
"""A late branch must cost a relay at most 2.5 times the CPU time when its tablets write meanwhile and their links are cut now and then.

48 tablets follow a relay with two cores over links with a round trip of 100 ms. In each of two rounds, two writers return with 10,000 offline
edits of work orders, while 2,000 live edits arrive at 250 a second. In the first round the relay makes all live edits, and no link is cut.
In the second the tablets make one in five, and a connection is cut after 40 to 160 kB, which is what it carries in 30 s once the relay is overloaded.
docs/architecture.md says that the cost of a catch-up does not depend on the link or on the number of tablets. The verdict compares
the relay's CPU seconds in the two rounds, so it does not depend on the load of the machine.
With TEST_CONTROL=1 the second round is like the first.
"""
import asyncio, concurrent.futures, multiprocessing, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from fleet import *
from documents import set_sync_mode
from faults import has_converged, poll_until

TABLET_COUNT, WRITER_COUNT, ORDER_COUNT, LATE_WRITE_COUNT, LIVE_WRITE_COUNT, WRITES_PER_S = 48, 2, 3000, 10_000, 2000, 250
TABLET_WRITE_INTERVAL, CUT_RANGE_BYTES, MAX_CPU_RATIO = 5, (40_000, 160_000), 2.5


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


class CellularLinks:
    """A process with a TCP proxy to target, with round_trip_s. While is_cutting is set, it cuts each connection
    once that has carried a number of bytes from cut_range_bytes to the tablet. So the cuts do not depend on the machine's speed."""

    def __init__(self, target, round_trip_s, cut_range_bytes):
        self.port, self.is_cutting, self.cut_count = allocate_port(), multiprocessing.Event(), multiprocessing.Value("i", 0)
        multiprocessing.Process(target=lambda: asyncio.run(self._serve(target.port, round_trip_s / 2, cut_range_bytes)), daemon=True).start()

    async def _serve(self, target_port, delay_s, cut_range_bytes):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        loop, generator, parent_id = asyncio.get_running_loop(), random.Random(1), os.getppid()

        async def write_delayed(queue, writer):
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - loop.time())
                if not writer.is_closing():
                    writer.write(item[1])
            writer.close()

        async def forward(reader, writer, remaining_bytes):
            queue = asyncio.Queue()
            task = asyncio.create_task(write_delayed(queue, writer))
            with contextlib.suppress(OSError):
                while remaining_bytes > 0 and (data := await reader.read(min(remaining_bytes, 1 << 16))):
                    queue.put_nowait((loop.time() + delay_s, data))
                    remaining_bytes -= len(data) if self.is_cutting.is_set() else 0
            self.cut_count.value += remaining_bytes <= 0
            queue.put_nowait((0, b""))
            await task

        async def accept(client_reader, client_writer):
            with contextlib.suppress(OSError):
                server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target_port)
                await asyncio.gather(forward(client_reader, server_writer, sys.maxsize), forward(server_reader, client_writer, generator.randrange(*cut_range_bytes)))
            client_writer.close()

        async with await asyncio.start_server(accept, "127.0.0.1", self.port):
            while os.getppid() == parent_id:
                await asyncio.sleep(1)


def map_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        return list(pool.map(function, items))


def start_tablets(prefix, count, peer):
    tablets = [Node(f"{prefix}-{index}", peers=[peer], autostart=False) for index in range(count)]
    map_parallel(Node.start, tablets)
    return tablets


def start_relay(generator):
    """Returns a relay that has the orders of generator. It and all later nodes use two cores at most."""
    ENVIRONMENT["GOMAXPROCS"] = "2"
    set_up()
    relay = Node("relay", "relay", initialize=True)
    relay.call("POST", "/v1/import", "".join(json.dumps(generator.format_order(index)) + "\n" for index in range(len(generator.orders))).encode())
    return relay


def wait_for_idle_relay(relay):
    """Waits for the relay's background work, which belongs to the round that caused it."""
    def is_idle():
        start_cpu_s = relay.get_cpu_seconds()
        time.sleep(1.2)
        return relay.get_cpu_seconds() - start_cpu_s < 0.1
    poll_until(is_idle, 20, 0)


def sum_counter(nodes, name):
    return sum(map_parallel(lambda node: node.get_counter(name), nodes))


def run_round(has_trigger):
    """Returns the relay's CPU seconds, and a description of the round."""
    set_sync_mode(writers, "off")
    batches = [[generator.edit_order(range(ORDER_COUNT)) for _ in range(LATE_WRITE_COUNT // WRITER_COUNT)] for _ in writers]
    map_parallel(lambda pair: pair[0].import_chain(pair[1]), zip(writers, batches))
    wait_for_idle_relay(relay)
    start_bytes, start_cpu_s, start_time = sum_counter(tablets, "bytes_received"), relay.get_cpu_seconds(), time.monotonic()
    if has_trigger:
        links.is_cutting.set()
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        for index in range(LIVE_WRITE_COUNT):
            time.sleep(max(0, start_time + index / WRITES_PER_S - time.monotonic()))
            if index == WRITES_PER_S:
                set_sync_mode(writers, "full")
            is_by_tablet = has_trigger and index % TABLET_WRITE_INTERVAL == 0
            node, operation = tablets[index // TABLET_WRITE_INTERVAL % TABLET_COUNT] if is_by_tablet else relay, generator.edit_order(range(ORDER_COUNT))
            pool.submit(node.send, "PUT", "/v1/kv/" + operation["key"], operation["value"].encode())
    is_current = poll_until(lambda: len(set(map_parallel(lambda node: node.get_status()["heads_digest"], nodes))) == 1, 120, 0.5)
    elapsed_s, block_count = time.monotonic() - start_time, TABLET_COUNT * (LATE_WRITE_COUNT + LIVE_WRITE_COUNT)
    require(is_current, "the tablets are not current 120 s after the last write, expected 60 s at most")
    links.is_cutting.clear()
    wait_for_idle_relay(relay)
    cpu_s = relay.get_cpu_seconds() - start_cpu_s
    return cpu_s, f"{cpu_s:.1f} CPU s ({(sum_counter(tablets, 'bytes_received') - start_bytes) / block_count:.0f} B per block, current after {elapsed_s:.0f} s)"


generator = OrderGenerator(ORDER_COUNT, seed=1)
relay = start_relay(generator)
links = CellularLinks(relay, 0.1, CUT_RANGE_BYTES)
tablets, writers = start_tablets("tablet", TABLET_COUNT, links), start_tablets("writer", WRITER_COUNT, relay)
nodes = [relay, *tablets, *writers]
require(poll_until(lambda: has_converged(nodes), 120), "set-up: the tablets did not get the initial orders within 120 s")
reference_cpu_s, reference_text = run_round(has_trigger=False)
cpu_s, text = run_round(has_trigger=os.environ.get("TEST_CONTROL") != "1")
print(f"the relay used {text} with {links.cut_count.value} cuts, and {reference_text} in the first round: "
      f"{cpu_s / reference_cpu_s:.2f} times as much, expected at most {MAX_CPU_RATIO}")
sys.exit(int(cpu_s > MAX_CPU_RATIO * reference_cpu_s))
