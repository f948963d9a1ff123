# 100 nodes at 250 writes/s on packet-level links with loss and jitter. Then a tenth of the tablets' links also stall and drop, and others return from an outage.
dataset_keys: 100000
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], peer_count: 3, max_copies: 1.02, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 77, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20, loss_percent: 1, jitter: 50ms}}
  - {name: observer, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20, loss_percent: 1}}
  - {name: flaky, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 5, loss_percent: 3, loss_burst: 5}}
steps:
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet, observer, flaky], writes_per_second: 250}
  - {do: sleep, for: 20s}
  - {do: phase, name: faulty links}
  - {do: link, nodes: [flaky], link: {round_trip: 100ms, mbit_per_second: 5, loss_percent: 3, loss_burst: 5, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {do: offline, nodes: [tablet], count: 10, for: 20s}
  - {do: sleep, for: 40s}
