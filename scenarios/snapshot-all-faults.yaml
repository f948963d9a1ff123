# Every fault at once, with limits so low that tablets keep taking snapshots and pruning.
dataset_keys: 5000
groups:
  - {name: relay, role: relay, count: 3, peers: [relay, importer], observer: true, max_copies: 1.02, arguments: [--snapshot-min-bytes=50000], link: {round_trip: 10ms, cut_every: 30s}}
  - {name: importer, role: relay, peers: [relay], observer: true, max_copies: 1.02, arguments: [--snapshot-min-bytes=50000]}
  - {name: tablet, role: tablet, count: 6, peers: [relay], observer: true, max_copies: 1.02, arguments: [--retention-bytes=500000], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {name: replaced, role: tablet, count: 4, peers: [relay], observer: true, max_copies: 1.02, arguments: [--retention-bytes=500000], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000}
  - {do: sleep, for: 3s}
  - {do: backup, nodes: [replaced], for: 1ms}
  - {do: sleep, for: 3s}
  - {do: phase, name: faults}
  - {do: kill, nodes: [relay, tablet], count: 1, for: 1s, every: 2s, repeat: 30}
  - {do: pause, nodes: [relay, tablet], count: 1, for: 5s, every: 8s, repeat: 7}
  - {do: offline, nodes: [tablet], count: 2, for: 8s, every: 7s, repeat: 8}
  - {do: partition, count: 6, for: 6s, every: 25s, repeat: 3}
  - {do: wipe, nodes: [replaced], count: 1, for: 1s, every: 9s, repeat: 6}
  - {do: restore, nodes: [replaced], count: 1, for: 1s, every: 8s, repeat: 7}
  - {do: import, nodes: [importer], name: first, blocks: 100000, keys: 2000}
  - {do: sleep, for: 20s}
  - {do: import, nodes: [importer], name: second, blocks: 100000, keys: 2000}
  - {do: sleep, for: 20s}
  - {do: import, nodes: [importer], name: third, blocks: 100000, keys: 2000}
  - {do: sleep, for: 15s}
