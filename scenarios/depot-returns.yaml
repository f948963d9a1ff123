# A depot of 67 tablets with 256 MB returns to 2 million orders after 5 minutes of offline writes. Its relay is killed during that return, is paused
# when the next tablets return, and then loses its disk. All settings are the defaults.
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
  - {do: sleep, for: 10s}
  - {do: phase, name: peak}
  - {do: load, nodes: [depot, remote, observer], writes_per_second: 250, reads_per_second: 200, edits_per_second: 2}
  - {do: sleep, for: 30s}
  - {do: phase, name: offline}
  - {do: offline, nodes: [depot], for: 300s}
  - {do: sleep, for: 120s}
  - {do: load, nodes: [remote, observer], writes_per_second: 250, reads_per_second: 200}
  - {do: sleep, for: 180s}
  - {do: phase, name: return to a killed relay}
  - {do: load, nodes: [depot, remote, observer], writes_per_second: 250, reads_per_second: 200, edits_per_second: 2}
  - {do: sleep, for: 4s}
  - {do: kill, nodes: [relay], for: 20s}
  - {do: kill, nodes: [depot], count: 3, for: 1s, every: 2s, repeat: 15}
  - {do: sleep, for: 60s}
  - {do: phase, name: offline again}
  - {do: offline, nodes: [depot], for: 90s}
  - {do: load, nodes: [remote, observer], writes_per_second: 250, reads_per_second: 200}
  - {do: sleep, for: 90s}
  - {do: phase, name: return to a paused relay}
  - {do: load, nodes: [depot, remote, observer], writes_per_second: 250, reads_per_second: 200}
  - {do: sleep, for: 2s}
  - {do: pause, nodes: [relay], for: 20s}
  - {do: sleep, for: 40s}
  - {do: phase, name: lost relay disk}
  - {do: wipe, nodes: [relay], for: 1s}
  - {do: sleep, for: 60s}
