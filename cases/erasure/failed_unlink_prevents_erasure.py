#!/usr/bin/env python3
"""With --retention-age, an overwritten value must leave every file of a tablet, also if some removals of files have failed earlier.

strace fails every third unlinkat with EIO for 40 s, on each of three tablets, since not every table has values. The case then waits for 60 s with an age of 4 s.
TEST_CONTROL=1 attaches strace without the injection.
"""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

KEY_COUNT = 20


def overwrite_keys(duration_s: float) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        value = os.urandom(3000)
        markers.append(value[1000:1024])
        relay.call("PUT", f"/v1/kv/customer/{len(markers) % KEY_COUNT}", value)
        time.sleep(0.05)


def list_files_with_markers(tablet: Node) -> list[str]:
    names = []
    for name in glob.glob("**", root_dir=tablet.data_directory, recursive=True):
        with contextlib.suppress(OSError), open(f"{tablet.data_directory}/{name}", "rb") as file:
            content = file.read()
            names += [name] * any(marker in content for marker in markers)
    return names


require(shutil.which("strace"), "set-up: strace is not installed")
relay, markers = start_relays(1)[0], []
tablets, tracers = [Node(f"tablet-{index}", peers=[relay], flags=["--retention-age", "4s"]) for index in range(3)], []
wait_for_convergence([relay, *tablets])
overwrite_keys(8)
injection = [] if os.environ.get("TEST_CONTROL") else ["-e", "inject=unlinkat:error=EIO:when=1+3"]
for tablet in tablets:
    tracers.append(subprocess.Popen(["strace", "-f", "-o", os.devnull, "-e", "trace=unlinkat", *injection, "-p", str(tablet.process.pid)], stderr=subprocess.PIPE, text=True))
    fleet._processes.append(tracers[-1])
    require("attached" in tracers[-1].stderr.readline(), "set-up: strace cannot attach to the tablet")
overwrite_keys(40)
for tracer in tracers:
    tracer.terminate()
    tracer.communicate()
for index in range(KEY_COUNT):
    relay.put(f"customer/{index}", "anonymous")
wait_for_convergence([relay, *tablets])

poll_until(lambda: relay.put("heartbeat", "x") and not any(map(list_files_with_markers, tablets)), 60, 5)
finish_check([f"{tablet.name} still has overwritten values in {sorted(names)[:5]}, with health {tablet.get_status()['health']['code']!r} and no erasure_overdue"
              for tablet in tablets if (names := list_files_with_markers(tablet)) and not tablet.get_status().get("erasure_overdue")])
