#!/usr/bin/env python3
"""After an upgrade from fbfa372, two tablets sync at a site while one of them edits orders. The other returns first. No two
writes of a key are concurrent, and the relays had all history, so no node may have a conflict once all are connected. Default settings."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "lib"))
from upgrade import *
site = SiteFleet()
return_site_tablets_in_turn(site)
repeat_script_unless_conflicting(site)
poll_until(lambda: not any(count_conflicts(node) for node in site.nodes), 60, 1)
for node in site.nodes:
    log_message(list_live_values(node, "order/0"), list_live_values(node, "order/1"), describe_node(node))
finish_check([f"{node.name} has {count_conflicts(node)} conflicts, expected 0" for node in site.nodes if count_conflicts(node)])
