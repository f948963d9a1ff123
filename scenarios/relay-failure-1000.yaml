# 1,000 nodes at 250 writes/s. A third of the relays are killed, another third go silent, and then the fleet is split in two and healed.
dataset_keys: 2000000
status_interval: 5s
traces_per_second: 4
full_scan_count: 1
groups:
  - {name: relay, role: relay, count: 15, peers: [relay], peer_count: 3, max_copies: 1.03, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 828, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: observer, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: slow, role: tablet, count: 49, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 300ms, mbit_per_second: 1}}
  - {name: lossy, role: tablet, count: 98, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: link, nodes: [lossy], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet, observer, slow, lossy], writes_per_second: 250}
  - {do: sleep, for: 60s}
  - {do: phase, name: relays killed}
  - {do: kill, nodes: [relay], count: 5, for: 60s}
  - {do: sleep, for: 80s}
  - {do: phase, name: relays silent}
  - {do: pause, nodes: [relay], count: 5, for: 60s}
  - {do: sleep, for: 80s}
  - {do: phase, name: partition}
  - {do: partition, count: 500, for: 60s}
  - {do: sleep, for: 60s}
  - {do: phase, name: healed}
  - {do: sleep, for: 60s}
