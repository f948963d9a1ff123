# Equal peers without a relay lose their disks. No other fault hides a peer,
# since a replaced disk can only catch up with the peers that it reaches.
seed: 1
dataset_keys: 20000
verify: true
groups:
  - {name: peer, role: tablet, count: 18, listen: true, peers: [peer], peer_count: 2, observer: true, max_copies: 1.1, link: &cellular {round_trip: 100ms, mbit_per_second: 20, cut_every: 20s}}
  - {name: replaced, role: tablet, count: 6, listen: true, peers: [peer], peer_count: 2, observer: true, max_copies: 1.1, link: *cellular}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000}
  - {do: sleep, for: 3s}
  - {do: backup, nodes: [replaced], for: 1ms}
  - {do: sleep, for: 3s}
  - {do: phase, name: faults}
  - {do: wipe, nodes: [replaced], count: 1, for: 1s, every: 8s, repeat: 7}
  # One of these nodes may hold the only other copy of another's write, so no two lose their disks together.
  - {do: sleep, for: 4s}
  - {do: restore, nodes: [replaced], count: 1, for: 1s, every: 8s, repeat: 7}
  - {do: sleep, for: 58s}
