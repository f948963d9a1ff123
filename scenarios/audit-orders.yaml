# Tablets catch up on edits of orders by blocks, so relays send stored segments and tablets read their bases from the value cache.
# Meanwhile links are cut, every node is killed, and bits flip in the logs and indexes of a relay and of tablets.
seed: 1
workload: orders
dataset_keys: 20000
verify: true
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], observer: true, max_copies: 1.1, arguments: &blocks [--snapshot-min-bytes=-1], link: {round_trip: 10ms, cut_every: 20s}}
  - {name: damaged-relay, role: relay, peers: [relay], observer: true, max_copies: 1.1, arguments: *blocks}
  - {name: away, role: tablet, count: 3, peers: [relay, damaged-relay], observer: true, max_copies: 1.02, arguments: *blocks, link: &cellular {round_trip: 100ms, mbit_per_second: 5, cut_every: 5s}}
  - {name: pruning, role: tablet, count: 2, peers: [relay, damaged-relay], observer: true, max_copies: 1.02, arguments: [--retention-bytes=2000000, --snapshot-min-bytes=-1], link: *cellular}
steps:
  - {do: wait_converged}
  - {do: load, writes_per_second: 1000, reads_per_second: 500}
  - {do: phase, name: faults}
  - {do: offline, nodes: [away, pruning], count: 2, for: 20s, every: 12s, repeat: 5}
  - {do: kill, nodes: [away, pruning], count: 1, for: 200ms, every: 3s, repeat: 22}
  - {do: kill, nodes: [relay], count: 1, for: 1s, every: 9s, repeat: 7}
  - {do: damage, nodes: [away, pruning], count: 1, for: 200ms, every: 5s, repeat: 13}
  - {do: damage, nodes: [damaged-relay], for: 200ms, every: 14s, repeat: 5}
  - {do: sleep, for: 72s}
