#!/usr/bin/env python3
"""A new tablet must receive about the state, 1 MB, when 1,000 small writes precede 48 MiB of overwrites."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from faults import *
relays = start_relays(2)
relays[0].import_chain(generate_orders(1000, 3, key_count=200))
write_overwrites(relays[0], 48 << 20)
wait_for_convergence(relays)
tablet = Node("tablet", peers=relays)
wait_for_convergence([*relays, tablet])
byte_count = tablet.get_counter("bytes_received")
finish_check([f"the tablet received {byte_count / 1e6:.1f} MB, limit 3 MB"] if byte_count > 3e6 else [])
