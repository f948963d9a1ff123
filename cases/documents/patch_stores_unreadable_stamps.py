#!/usr/bin/env python3
"""A patch that is acknowledged must leave a document that can be read and patched.

One offline device patches a member with 4,500 objects of 30 levels into an order, in 850 kB. Another removes that member a moment later, and so wins.
After the sync, the relay patches the order's status.
Expected: that patch is refused, or the order has the new status. In both cases the order stays readable.
TEST_CONTROL=1 uses 4,000 objects.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
from documents import set_sync_mode

OBJECT_COUNT, DEPTH, PATH = 4000 if os.environ.get("TEST_CONTROL") else 4500, 30, "/v1/documents/orders/1"

relay, = start_relays(1)
writer, remover = Node("writer", peers=[relay]), Node("remover", peers=[relay])
relay.put("orders/1", '{"status":"open"}')
wait_for_convergence([relay, writer, remover])
set_sync_mode([writer, remover], "off")
nested = '{"a":' * DEPTH + "1" + "}" * DEPTH
writer.call("PATCH", PATH, '{"parts":{%s}}' % ",".join(f'"{number}":{nested}' for number in range(OBJECT_COUNT)))
time.sleep(0.05)
remover.call("PATCH", PATH, '{"parts":null}')
set_sync_mode([writer, remover], "full")
wait_for_convergence([relay, writer, remover])
require(relay.send("GET", PATH)[1] == b'{"status":"open"}', "set-up: the removal has not won")

patch_status = relay.send("PATCH", PATH, '{"status":"done"}')[0]
wait_for_convergence([relay, writer, remover])
expected = b'{"status":"done"}' if patch_status == 200 else b'{"status":"open"}'
read_status, content, _ = remover.send("GET", PATH)
log_message(f"the patch returned {patch_status}; the value has {len(remover.send('GET', '/v1/kv/orders/1')[1])} bytes; a further patch returns",
            remover.send("PATCH", PATH, '{"note":1}')[0])
finish_check([] if content == expected else [f"after a patch with {patch_status}, the read returned {read_status} {content[:170]}, expected {expected}"])
