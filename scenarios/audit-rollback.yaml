# Disks go back to an earlier image, which no local check can detect, while their relays are in reach.
# No node may answer with an older value than before, whatever its round trip.
seed: 1
dataset_keys: 1000
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], observer: true, max_copies: 1.1, link: {round_trip: 10ms}}
  - {name: near, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: far, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, link: {round_trip: 300ms, mbit_per_second: 1}}
steps:
  - {do: load, writes_per_second: 100, reads_per_second: 1000}
  - {do: sleep, for: 2s}
  - {do: backup, nodes: [near, far, relay-2], for: 1ms}
  - {do: sleep, for: 8s}
  - {do: rollback, nodes: [near, far], for: 200ms}
  - {do: sleep, for: 8s}
  - {do: rollback, nodes: [relay-2], for: 200ms}
  - {do: sleep, for: 6s}
