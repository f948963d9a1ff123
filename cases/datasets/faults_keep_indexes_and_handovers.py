#!/usr/bin/env python3
"""Nodes are killed, paused, cut off, wiped and restored, while clients query an index, and tablets join and leave a dataset.

Each result of a query or a live query must be that of one state, in the order of the index, and none may precede an earlier one of its node.
Each acknowledged write and attachment of a tablet that has left must outlast the loss of a relay. TEST_SEED and TEST_STEPS vary the run.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

SEED, STEP_COUNT = int(os.environ.get("TEST_SEED", 1)), int(os.environ.get("TEST_STEPS", 12))
# Each leaving tablet has a dataset with its own name, so that no other tablet keeps its writes.
API, DATASETS = "/v1/datasets/north", ["north", "leaver-0", "leaver-1"]
TECHNICIANS, JOB_COUNT, WRITES_PER_GRANT = ["ana", "bo"], 60, 25
CLIENT_ERRORS = (OSError, http.client.HTTPException)
INDEX = ["--index", "jobs:jobs/:/technician,/day"]
generator, stop, failures, counts = random.Random(SEED), threading.Event(), [], {"queries": 0, "live results": 0, "departures": 0}

relays = start_relays(3, flags=INDEX + ["--snapshot-min-bytes", "20000"])
# Each tablet reaches each relay through the link that the descriptor names.
links = [Link(relay, cut_after_bytes=1_500_000) for relay in relays]
for name in DATASETS:
    run_cli("fleet", "dataset", CA_DIRECTORY, "--data", relays[0].data_directory, "--name", name,
            *(f"--relay={relay.name}=127.0.0.1:{link.port}" for relay, link in zip(relays, links)))
writers = [Node(f"writer-{index}", peers=links, flags=INDEX + ["--retention-bytes", "1000000"]) for index in range(2)]
viewers = [Node(f"viewer-{index}", peers=links, flags=INDEX + ["--retention-bytes", "1000000"]) for index in range(2)]
leavers = [Node(f"leaver-{index}", peers=links) for index in range(2)]
# A tablet that joined again during an isolation would fetch its own writes back from the relay that is about to be lost.
grant_mutex, isolation_mutex = threading.Lock(), threading.Lock()


def grant(node, *arguments):
    with grant_mutex:
        for relay in itertools.cycle(relays):
            command = [BINARY, "fleet", "grant", CA_DIRECTORY, "--data", relay.data_directory, "--name", node.name, *arguments]
            if relay.process.poll() is None and subprocess.run(command, env=ENVIRONMENT, capture_output=True).returncode == 0:
                return
            time.sleep(0.2)


def make_batch(writer, generation):
    """Each batch rewrites one marker for each technician, from which a result tells the generation."""
    seeded = random.Random(f"{writer}/{generation}")
    batch = {f"jobs/{writer}/marker-{name}": {"technician": name, "day": seeded.randint(-5, 5), "generation": generation} for name in TECHNICIANS}
    for number in seeded.sample(range(JOB_COUNT), 4):
        job = {"technician": seeded.choice(TECHNICIANS), "day": seeded.randint(-20, 20) / 2, "note": seeded.randbytes(300).hex()}
        batch[f"jobs/{writer}/{number}"] = None if seeded.random() < 0.2 else job
    return batch


states, states_mutex = {writer.name: [{}] for writer in writers}, threading.Lock()


def get_state(writer, generation):
    with states_mutex:
        while len(states[writer]) <= generation:
            states[writer].append({**states[writer][-1], **make_batch(writer, len(states[writer]))})
        return states[writer][generation]


def check_result(description, documents, technician, lowest_generations):
    """Compares documents, a dictionary by key, with the state that its markers name. It raises lowest_generations to that state."""
    expected = {}
    for writer in states:
        generation = documents.get(f"jobs/{writer}/marker-{technician}", {}).get("generation", 0)
        if generation < lowest_generations.get(writer, 0):
            failures.append(f"{description} has gone back from generation {lowest_generations[writer]} of {writer} to {generation}")
        lowest_generations[writer] = generation
        expected |= {key: job for key, job in get_state(writer, generation).items() if job and job["technician"] == technician}
    if documents != expected:
        failures.append(f"{description} differs from its state in {[key for key in documents | expected if documents.get(key) != expected.get(key)][:5]}")


def run_writer(node):
    generation = 1
    while not stop.wait(0.02):
        operations = [{"key": key, "value": json.dumps(job)} if job else {"key": key, "delete": True} for key, job in make_batch(node.name, generation).items()]
        with contextlib.suppress(*CLIENT_ERRORS):
            generation += node.send("POST", f"{API}/batch", json.dumps({"operations": operations}).encode())[0] == 200


def run_queries(node):
    lowest_generations = {}
    for technician, path in itertools.cycle(itertools.product(TECHNICIANS, ["documents?prefix=jobs/", "indexes/jobs?equal=%22{}%22"])):
        if stop.wait(0.05):
            return
        with contextlib.suppress(*CLIENT_ERRORS):
            status, content, _ = node.send("GET", f"{API}/{path.format(technician)}")
            lines = [json.loads(line) for line in content.splitlines()]
            if status != 200 or any("error" in line for line in lines):
                continue
            if path.startswith("documents"):
                lines = [line for line in lines if line["value"]["technician"] == technician]
            elif (order := [(line["value"]["day"], line["key"]) for line in lines]) != sorted(set(order)):
                failures.append(f"{path} on {node.name} is out of order")
            check_result(f"{path} on {node.name}", {line["key"]: line["value"] for line in lines}, technician, lowest_generations)
            counts["queries"] += 1


def run_live_query(node):
    lowest_generations = {}
    while not stop.wait(0.2):
        documents = {}
        with contextlib.suppress(*CLIENT_ERRORS), node.open_response("GET", f"{API}/indexes/jobs?equal=%22ana%22&watch=true&markers=true") as response:
            for line in (json.loads(text) for text in response if text.endswith(b"\n")):
                if "current" in line:
                    check_result(f"the live query on {node.name}", documents, "ana", lowest_generations)
                    counts["live results"] += 1
                elif "removed" in line:
                    del documents[line["key"]]
                elif "key" in line:
                    documents[line["key"]] = line["value"]


acknowledged, written_counts = [], {node: 0 for node in leavers}


def make_content(path):
    return random.Random(path).randbytes(200_000 if "/attachments/" in path else 100)


def holds_dataset(node):
    return any(dataset["name"] == node.name for dataset in node.call("GET", "/v1/datasets")["datasets"])


def run_leaver(node):
    """Writes until the end of the grant refuses it. The first tablet writes no attachment, which would make it wait for two relays anyway."""
    numbers = itertools.count()
    while not stop.is_set():
        with isolation_mutex:
            grant(node, "--write", node.name)
        written_counts[node], status = 0, None
        while written_counts[node] < WRITES_PER_GRANT or status not in (403, 404):
            number = next(numbers)
            path = f"/v1/datasets/{node.name}/{'kv' if number % 3 or node is leavers[0] else 'attachments'}/{number}"
            with contextlib.suppress(*CLIENT_ERRORS):
                if (status := node.send("PUT", path, make_content(path))[0]) == 200:
                    acknowledged.append(path)
                    written_counts[node] += 1
                    if written_counts[node] == WRITES_PER_GRANT:
                        grant(node)
            time.sleep(0.1)
        if poll_until(lambda: not holds_dataset(node), 300, 0.05) is None:
            failures.append(f"{node.name} does not leave: {node.call('GET', f'/v1/datasets/{node.name}/status')['health']}")
        counts["departures"] += 1


def start_client(run, node):
    def run_and_record():
        try:
            run(node)
        except BaseException as error:
            failures.append(f"{run.__name__} on {node.name}: {error!r}")
    thread = threading.Thread(target=run_and_record, daemon=True)
    thread.start()
    return thread


def wait_until_current(node):
    for name in DATASETS if node in relays else DATASETS[:1]:
        wait_until(lambda: node.send("GET", f"/v1/datasets/{name}/until-current?timeout=10s")[0] == 200, 180, f"{node.name} is current in {name}")


def kill_node(node):
    node.kill()
    time.sleep(generator.uniform(0, 2))
    node.start()


def pause_node(node):
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(generator.uniform(1, 4))
    node.process.send_signal(signal.SIGCONT)


def cut_links(_):
    cut = generator.sample(links, generator.randint(1, 3))
    for is_enabled in (False, True):
        for link in cut:
            link.set_enabled(is_enabled)
        time.sleep(generator.uniform(1, 3))


def replace_disk(node):
    """Takes an empty disk, or else the backup from the start. The promises hold for the loss of one relay at a time."""
    wipe_node(node)
    if generator.random() < 0.5:
        run_cli("restore", f"{WORK_DIRECTORY}/{node.name}.tar", "--data", node.data_directory)
    node.start()
    if node in relays:
        with grant_mutex, open(f"{CA_DIRECTORY}/statements.pem", "rb") as statements:  # The last grant may have been on that disk only.
            node.call("POST", "/v1/statements", statements.read())
        wait_until_current(node)


def isolate_and_replace_relay(_):
    """The other relays are down while the leaving tablets upload."""
    node, *others = generator.sample(relays, len(relays))
    wait_until(lambda: 0 < written_counts[leavers[0]] < WRITES_PER_GRANT / 2, 120, "a leaving tablet writes")
    with isolation_mutex:
        for other in others:
            other.kill()
        time.sleep(5)
        node.kill()
    for other in others:
        other.start()
    replace_disk(node)


for tablet, access in zip(writers + viewers, ["--write", "--write", "--write", "--read"]):
    grant(tablet, access, "north")
for node in relays + writers + viewers:
    wait_until_current(node)
clients = [start_client(run_writer, node) for node in writers] + [start_client(run_leaver, node) for node in leavers]
clients += [start_client(run_queries, node) for node in relays[:1] + writers + viewers[:1]]
for node in writers[:1] + viewers[:1]:
    start_client(run_live_query, node)
time.sleep(2)
for node in relays + viewers:
    run_cli("backup", f"{WORK_DIRECTORY}/{node.name}.tar", "--data", node.data_directory)
everyone = relays + writers + viewers + leavers
FAULTS = [(kill_node, everyone), (kill_node, writers + leavers), (pause_node, everyone), (cut_links, relays), (replace_disk, viewers), (isolate_and_replace_relay, relays)]
for step in range(STEP_COUNT):
    if step % len(FAULTS) == 0:
        generator.shuffle(FAULTS)
    apply_fault, candidates = FAULTS[step % len(FAULTS)]
    node = generator.choice(candidates)
    log_message(apply_fault.__name__, node.name, counts)
    apply_fault(node)
    time.sleep(generator.uniform(0.5, 2))
stop.set()
for client in clients:
    client.join()

for node in writers + relays + viewers:
    wait_until_current(node)
for relay in relays:
    relay.call("PUT", "/v1/sync-mode", b'{"mode": "off"}')
    failures += [f"{relay.name} lacks the acknowledged {path}" for path in acknowledged if relay.send("GET", path)[:2] != (200, make_content(path))]
results = {node.send("GET", f"{API}/indexes/jobs")[1] for node in relays + writers + viewers}
log_message(counts, len(acknowledged), "acknowledged;", sum(node.call("GET", f"{API}/status")["counters"]["snapshots_installed"] for node in writers + viewers), "snapshots")
require(len(results) == 1, "the nodes end with different results")
require(min(counts.values()) >= 3, f"the clients have done too little: {counts}")
finish_check(failures[:10])
