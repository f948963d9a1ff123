#!/usr/bin/env python3
"""An app loads an order, parses it with a JSON library, changes one member, and saves it with "previous". The library writes the same JSON values
with other text, as most do: "\\u00fc" for a non-ASCII letter, and 10.5 for 10.50. No fault is injected.

1. "previous" is the loaded text. Meanwhile a dispatcher has changed the address and the price. The save must write only the status.
2. "previous" is the parsed object. Nobody else has changed anything. An edit of the address must leave no conflict.

TEST_CONTROL=1 uses an order whose text the library reproduces.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *

IS_CONTROL = os.environ.get("TEST_CONTROL") == "1"
ORDER = '{"address":"Muehlweg 4","price":10.5,"status":"open"}' if IS_CONTROL else '{"address":"Mühlweg 4","price":10.50,"status":"open"}'


def save_form(node: Node, key: str, previous: str | dict, current: dict) -> None:
    node.call("POST", "/v1/batch", json.dumps({"operations": [{"key": key, "previous": previous, "value": json.dumps(current)}]}).encode())


relay, = start_relays(1)
failures = []

relay.call("PATCH", "/v1/documents/orders/1", ORDER.encode())
loaded_text = relay.get("orders/1")[1]
relay.call("PATCH", "/v1/documents/orders/1", b'{"address":"7 Dock Road","price":99}')
save_form(relay, "orders/1", loaded_text, {**json.loads(loaded_text), "status": "completed"})
document = relay.call("GET", "/v1/documents/orders/1?conflicts=true")
expected = {"address": "7 Dock Road", "price": 99, "status": "completed"}
if document["value"] != expected or document["conflicts"]:
    failures.append(f"after a save of only the status, orders/1 is {document['value']} with {len(document['conflicts'])} conflicts, expected {expected} with 0")

relay.call("PATCH", "/v1/documents/orders/2", ORDER.encode())
loaded = relay.call("GET", "/v1/documents/orders/2")
save_form(relay, "orders/2", loaded, {**loaded, "address": "7 Dock Road"})
conflicts = relay.call("GET", "/v1/documents/orders/2?conflicts=true")["conflicts"]
if conflicts:
    failures.append(f"the only editor of orders/2 gets the conflicts {[(c['path'], c['value']) for c in conflicts]}, expected none")
finish_check(["; ".join(failures)] if failures else [])
