# 100 nodes at 250 writes/s. A third of the relays are killed, another third go silent, and then the fleet is split in two and healed.
dataset_keys: 100000
groups:
  - {name: relay, role: relay, count: 6, peers: [relay], peer_count: 3, max_copies: 1.02, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 71, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: observer, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: slow, role: tablet, count: 4, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 300ms, mbit_per_second: 1}}
  - {name: lossy, role: tablet, count: 9, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: link, nodes: [lossy], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet, observer, slow, lossy], writes_per_second: 250}
  - {do: sleep, for: 15s}
  - {do: phase, name: relays killed}
  - {do: kill, nodes: [relay], count: 2, for: 15s}
  - {do: sleep, for: 20s}
  - {do: phase, name: relays silent}
  - {do: pause, nodes: [relay], count: 2, for: 15s}
  - {do: sleep, for: 20s}
  - {do: phase, name: partition}
  - {do: partition, count: 50, for: 15s}
  - {do: sleep, for: 15s}
  - {do: phase, name: healed}
  - {do: sleep, for: 15s}
