# About 80 disks are replaced at random moments of ten partitions, while relays restart and pause.
seed: 1
dataset_keys: 5000
verify: true
groups:
  - {name: relay, role: relay, count: 6, peers: [relay], peer_count: 2, observer: true, max_copies: 1.1, link: {round_trip: 100ms, cut_every: 30s}}
  - {name: tablet, role: tablet, count: 4, peers: [relay], peer_count: 2, observer: true, max_copies: 1.02, link: &cellular {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {name: replaced, role: tablet, count: 16, peers: [relay], peer_count: 2, observer: true, max_copies: 1.02, link: *cellular}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000, edits_per_second: 5}
  - {do: sleep, for: 3s}
  - {do: backup, nodes: [replaced], for: 1ms}
  - {do: sleep, for: 3s}
  - {do: phase, name: faults}
  - {do: partition, count: 13, for: 7s, every: 15s, repeat: 10}
  - {do: kill, nodes: [relay], count: 1, for: 1s, every: 7s, repeat: 21}
  - {do: pause, nodes: [relay], count: 1, for: 4s, every: 19s, repeat: 8}
  - {do: wipe, nodes: [replaced], count: 1, for: 500ms, every: 3700ms, repeat: 40}
  - {do: restore, nodes: [replaced], count: 1, for: 500ms, every: 3400ms, repeat: 43}
  - {do: sleep, for: 150s}
