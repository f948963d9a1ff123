# Three minutes of peak load, during which the operator cuts the power of machines and starts the harness on them again.
# The slow links keep acknowledged writes unreplicated for a moment, so that a missing fsync loses them for good.
dataset_keys: 100000
verify: true
groups:
  - {name: relay, role: relay, count: 4, peers: [relay], max_copies: 1.1}
  - {name: tablet, role: tablet, count: 28, peers: [relay], peer_count: 2, observer: true, max_copies: 1.02, link: {round_trip: 200ms, mbit_per_second: 20}}
steps:
  - {do: phase, name: peak}
  - {do: load, writes_per_second: 250}
  - {do: offline, nodes: [tablet], count: 4, for: 10s, every: 10s, repeat: 17}
  - {do: sleep, for: 3m}
