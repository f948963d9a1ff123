#!/usr/bin/env python3
"""With --retention-age, a deleted value must leave a tablet's layer files, and the other values of those files must remain."""
import glob, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *


def list_files_with(marker: bytes) -> list[str]:
    names = []
    for path in glob.glob(f"{tablet.data_directory}/**", recursive=True):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
            if marker in file.read():
                names.append(os.path.relpath(path, tablet.data_directory))
    return names


relay, personal_data = start_relays(1)[0], os.urandom(2000)
marker = personal_data[1000:1032]
relay.call("PUT", "/v1/kv/customer", personal_data)
relay.import_chain(generate_orders(60000, 1, key_count=10000))
wait_for_layers(relay)
tablet = Node("tablet", peers=[relay], flags=["--retention-age", "24h"])
wait_for_convergence([relay, tablet])
stop_node(tablet)
require(any(name.startswith("layers/") for name in list_files_with(marker)), f"set-up: the value is only in {list_files_with(marker)}")

tablet.flags = ["--retention-age", "8s"]
tablet.start()
relay.delete("customer")
wait_for_convergence([relay, tablet])
poll_until(lambda: not list_files_with(marker), 90, 1)
require_equal_state([relay, tablet])
remaining_names = list_files_with(marker)
finish_check([f"the deleted value is still in {remaining_names}"] if remaining_names else [])
