# 1,000 equal peers at 250 writes/s, with no relay. Each is configured with two neighbours and discovers the rest.
dataset_keys: 2000000
status_interval: 5s
traces_per_second: 4
full_scan_count: 1
groups:
  - {name: peer, role: tablet, count: 996, listen: true, peers: [peer], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: observer, role: tablet, count: 4, listen: true, peers: [peer], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: sleep, for: 10s}
  - {do: phase, name: peak}
  - {do: load, writes_per_second: 250}
  - {do: sleep, for: 10m}
