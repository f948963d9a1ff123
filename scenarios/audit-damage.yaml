# Bits flip in the logs and indexes of a relay and of tablets that prune, under load.
# A damaged node may refuse a request, but must return nothing wrong or older, and must end intact.
seed: 1
dataset_keys: 50000
verify: true
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], observer: true, max_copies: 1.1, arguments: &relay [--snapshot-min-bytes=200000]}
  - {name: damaged-relay, role: relay, peers: [relay], observer: true, max_copies: 1.1, arguments: *relay}
  - {name: tablet, role: tablet, count: 4, peers: [relay], observer: true, max_copies: 1.02, link: &cellular {round_trip: 100ms, mbit_per_second: 20, cut_every: 20s}}
  - {name: pruning, role: tablet, count: 4, peers: [relay], observer: true, max_copies: 1.02, arguments: [--retention-bytes=2000000], link: *cellular}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000}
  - {do: import, nodes: [relay-0], name: overwrites, blocks: 100000, keys: 5000}
  - {do: wait_pruned, nodes: [pruning], blocks: 1}
  - {do: phase, name: damage}
  - {do: damage, nodes: [tablet, pruning], count: 1, for: 200ms, every: 2s, repeat: 30}
  - {do: damage, nodes: [damaged-relay], for: 200ms, every: 12s, repeat: 5}
  - {do: kill, nodes: [tablet, pruning], count: 1, for: 200ms, every: 3s, repeat: 20}
  - {do: sleep, for: 62s}
