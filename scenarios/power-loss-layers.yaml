# As power-loss.yaml, but the tablets are away for long enough to return by layers. So the power fails during cuts, downloads and installations.
workload: orders
dataset_keys: 200000
verify: true
groups:
  - {name: relay, role: relay, count: 4, peers: [relay], max_copies: 1.1}
  - {name: writer, role: tablet, count: 12, peers: [relay], peer_count: 2, observer: true, max_copies: 1.02, link: {round_trip: 200ms, mbit_per_second: 20}}
  - {name: away, role: tablet, count: 24, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 200ms, mbit_per_second: 2}}
steps:
  - {do: phase, name: peak}
  - {do: load, writes_per_second: 400}
  - {do: offline, nodes: [away], count: 2, for: 70s, every: 6s, repeat: 45}
  - {do: sleep, for: 6m}
