# The depot of depot-returns.yaml misses 160,000 writes, which is 11 minutes of the peak, and returns to relays that have half a core each.
seed: 20270111
workload: orders
dataset_keys: 2000000
status_interval: 2s
traces_per_second: 2
full_scan_count: 1
groups:
  - {name: relay, role: relay, peers: [office], max_copies: 1.1, link: &backbone {round_trip: 10ms}}
  - {name: office, role: relay, count: 2, peers: [office, relay], max_copies: 1.1, link: *backbone}
  - {name: depot, role: tablet, count: 67, peers: [relay], memory_mb: 256, max_copies: 1.02, link: &cellular {round_trip: 100ms, mbit_per_second: 20, stall_every: 60s, stall_for: 4s, cut_every: 30s}}
  - {name: remote, role: tablet, count: 12, peers: [office], memory_mb: 256, max_copies: 1.02, link: *cellular}
  - {name: observer, role: tablet, count: 4, peers: [office], observer: true, max_copies: 1.02, link: *cellular}
steps:
  - {do: sleep, for: 5s}
  - {do: phase, name: offline}
  - {do: load, nodes: [depot, remote, observer], writes_per_second: 250, reads_per_second: 200}
  - {do: sleep, for: 5s}
  - {do: offline, nodes: [depot], for: 190s}
  - {do: sleep, for: 20s}
  - {do: load, nodes: [remote, observer], writes_per_second: 1000, reads_per_second: 100}
  - {do: sleep, for: 160s}
  - {do: load, nodes: [depot, remote, observer], writes_per_second: 250, reads_per_second: 200}
  - {do: sleep, for: 10s}
  - {do: phase, name: return}
  - {do: throttle, nodes: [relay, office], cpu_percent: 50, for: 200s}
  - {do: sleep, for: 200s}
