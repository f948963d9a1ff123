# Half of 1,000 nodes write offline for 300 s, and then reconnect at the same moment.
dataset_keys: 2000000
status_interval: 5s
traces_per_second: 4
full_scan_count: 1
groups:
  - {name: relay, role: relay, count: 15, peers: [relay], peer_count: 3, max_copies: 1.03, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 975, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: observer, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: phase, name: offline}
  - {do: load, nodes: [tablet, observer], writes_per_second: 250}
  - {do: offline, nodes: [tablet, observer], count: 500, for: 300s}
  - {do: sleep, for: 300s}
  - {do: phase, name: reconnect}
  - {do: sleep, for: 15s}
  - {do: phase, name: afterwards}
  - {do: sleep, for: 15s}
