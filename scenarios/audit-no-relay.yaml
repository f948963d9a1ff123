# Equal peers without a relay, under kills, pauses, outages, partitions, and wiped and restored disks.
seed: 1
dataset_keys: 20000
verify: true
groups:
  - {name: peer, role: tablet, count: 18, listen: true, peers: [peer], peer_count: 2, observer: true, max_copies: 1.1, link: &cellular {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {name: replaced, role: tablet, count: 6, listen: true, peers: [peer], peer_count: 2, observer: true, max_copies: 1.1, link: *cellular}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000}
  - {do: sleep, for: 3s}
  - {do: backup, nodes: [replaced], for: 1ms}
  - {do: sleep, for: 3s}
  - {do: phase, name: faults}
  - {do: kill, nodes: [peer], count: 1, for: 1s, every: 2s, repeat: 30}
  - {do: pause, nodes: [peer], count: 1, for: 5s, every: 6s, repeat: 10}
  - {do: offline, nodes: [peer], count: 2, for: 8s, every: 7s, repeat: 8}
  - {do: partition, count: 10, for: 6s, every: 25s, repeat: 3}
  - {do: wipe, nodes: [replaced], count: 1, for: 1s, every: 8s, repeat: 7}
  # One of these nodes may hold the only other copy of another's write, so no two lose their disks together.
  - {do: sleep, for: 4s}
  - {do: restore, nodes: [replaced], count: 1, for: 1s, every: 8s, repeat: 7}
  - {do: sleep, for: 58s}
