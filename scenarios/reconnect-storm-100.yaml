# Half of 100 nodes write offline for 30 s, and then reconnect at the same moment.
dataset_keys: 100000
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], peer_count: 3, max_copies: 1.02, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 87, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: observer, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: phase, name: offline}
  - {do: load, nodes: [tablet, observer], writes_per_second: 250}
  - {do: offline, nodes: [tablet, observer], count: 50, for: 30s}
  - {do: sleep, for: 30s}
  - {do: phase, name: reconnect}
  - {do: sleep, for: 15s}
  - {do: phase, name: afterwards}
  - {do: sleep, for: 15s}
