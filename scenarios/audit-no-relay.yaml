# Equal peers without a relay, under kills, pauses, outages and partitions.
seed: 1
dataset_keys: 20000
verify: true
groups:
  - {name: peer, role: tablet, count: 24, listen: true, peers: [peer], peer_count: 2, observer: true, max_copies: 1.1, link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000}
  - {do: sleep, for: 6s}
  - {do: phase, name: faults}
  - {do: kill, count: 1, for: 1s, every: 2s, repeat: 30}
  - {do: pause, count: 1, for: 5s, every: 6s, repeat: 10}
  - {do: offline, count: 2, for: 8s, every: 7s, repeat: 8}
  - {do: partition, count: 10, for: 6s, every: 25s, repeat: 3}
  - {do: sleep, for: 62s}
