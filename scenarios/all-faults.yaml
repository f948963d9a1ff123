# 30 nodes at 250 writes/s under every fault at once: kills, pauses, outages, partitions, and wiped and restored disks.
dataset_keys: 20000
groups:
  - {name: relay, role: relay, count: 4, peers: [relay], observer: true, max_copies: 1.1, link: {round_trip: 10ms, cut_every: 30s}}
  - {name: tablet, role: tablet, count: 18, peers: [relay], peer_count: 2, observer: true, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {name: replaced, role: tablet, count: 8, peers: [relay], peer_count: 2, observer: true, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000}
  - {do: sleep, for: 3s}
  - {do: backup, nodes: [replaced], for: 1ms}
  - {do: sleep, for: 3s}
  - {do: phase, name: faults}
  - {do: kill, nodes: [relay, tablet], count: 2, for: 1s, every: 2s, repeat: 30}
  - {do: pause, nodes: [relay, tablet], count: 1, for: 5s, every: 4s, repeat: 15}
  - {do: offline, nodes: [tablet], count: 3, for: 8s, every: 7s, repeat: 8}
  - {do: partition, count: 12, for: 6s, every: 25s, repeat: 3}
  - {do: wipe, nodes: [replaced], count: 1, for: 1s, every: 9s, repeat: 6}
  - {do: restore, nodes: [replaced], count: 1, for: 1s, every: 8s, repeat: 7}
  - {do: sleep, for: 62s}
