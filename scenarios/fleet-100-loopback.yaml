# 100 nodes at 250 writes/s, without link delay.
dataset_keys: 100000
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], max_copies: 1.02}
  - {name: tablet, role: tablet, count: 97, peers: [relay], peer_count: 2, max_copies: 1.02}
steps:
  - {do: sleep, for: 3s}
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet], writes_per_second: 250}
  - {do: sleep, for: 30s}
