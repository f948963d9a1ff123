# Tablets miss about 90,000 edits of 40,000 orders that they have, and make some themselves. They and empty
# ones take layers, through cuts, kills and changes of relay, at 250 writes/s.
# The edits take under the default 16 MiB on the wire, so the relays have a lower threshold for state.
workload: orders
dataset_keys: 40000
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], observer: true, max_copies: 1.02, cores: 4, arguments: [--snapshot-min-bytes=1000000]}
  - {name: online, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, link: {round_trip: 100ms}}
  - {name: steady, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, memory_mb: 256, link: {round_trip: 100ms, mbit_per_second: 2}}
  - {name: cut, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, memory_mb: 256, link: {round_trip: 100ms, mbit_per_second: 2, cut_every: 6s}}
  - {name: empty, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, memory_mb: 256, empty_disk: true, stopped: true, link: {round_trip: 100ms, mbit_per_second: 5, cut_every: 6s}}
steps:
  - {do: wait_converged, nodes: [relay, online, steady, cut]}
  - {do: load, writes_per_second: 250, reads_per_second: 500}
  - {do: sleep, for: 2s}
  - {do: offline, nodes: [steady, cut]}
  - {do: load, nodes: [relay], writes_per_second: 2000}
  - {do: sleep, for: 45s}
  - {do: load, writes_per_second: 250, reads_per_second: 500}
  - {do: sleep, for: 2s}
  - {do: write, nodes: [relay-0], name: history}
  - {do: wait_visible, nodes: [relay], write: history}
  - {do: phase, name: download}
  - {do: recover, nodes: [steady, cut, empty]}
  - {do: wait_snapshot, nodes: [steady, cut, empty], bytes: 500000}
  - {do: kill, nodes: [cut, empty], count: 1, for: 200ms, every: 5s, repeat: 3}
  - {do: kill, nodes: [relay], count: 1, for: 6s, every: 8s, repeat: 2}
  - {do: wait_pruned, nodes: [steady, cut, empty], name: snapshot, blocks: 50000, timeout: 5m}
  - {do: wait_visible, write: history}
