# 10 nodes at 250 writes/s: idle, then on sound links, then with stalls, cuts and silent drops on a tenth of the tablets' links.
dataset_keys: 100000
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], peer_count: 3, max_copies: 1.02, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 5, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: observer, role: tablet, count: 1, peers: [relay], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: slow, role: tablet, count: 1, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 300ms, mbit_per_second: 1}}
  - {name: lossy, role: tablet, count: 1, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: sleep, for: 5s}
  - {do: phase, name: idle}
  - {do: sleep, for: 15s}
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet, observer], writes_per_second: 250}
  - {do: sleep, for: 15s}
  - {do: phase, name: faulty links}
  - {do: load, nodes: [tablet, observer, slow, lossy], writes_per_second: 250}
  - {do: link, nodes: [lossy], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {do: sleep, for: 30s}
