# All relays go back to one old backup, and are later emptied. Both times only the pruned tablets have the newer writes.
seed: 1
dataset_keys: 1000
verify: true
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], observer: true, max_copies: 1.02, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 6, peers: [relay], observer: true, max_copies: 1.02, arguments: &pruning [--retention-bytes=500000], link: &cellular {round_trip: 100ms, mbit_per_second: 20, cut_every: 20s}}
  - {name: late, role: tablet, peers: [relay], observer: true, max_copies: 1.02, empty_disk: true, stopped: true, arguments: *pruning, link: *cellular}
steps:
  - {do: backup, nodes: [relay], for: 1ms}
  - {do: sleep, for: 2s}
  - {do: load, nodes: [tablet], writes_per_second: 100, reads_per_second: 500}
  - {do: import, nodes: [relay-0], name: history, blocks: 300000, keys: 2000}
  - {do: wait_pruned, nodes: [tablet], blocks: 100000, timeout: 2m}
  - {do: wait_visible, nodes: [relay, tablet], write: history}
  - {do: phase, name: restored}
  - {do: restore, nodes: [relay]}
  - {do: recover, nodes: [relay]}
  - {do: write, nodes: [tablet-0], name: after-restore}
  - {do: wait_visible, nodes: [relay, tablet], name: after the restore, write: after-restore}
  - {do: phase, name: emptied}
  - {do: wipe, nodes: [relay]}
  - {do: recover, nodes: [relay, late]}
  - {do: write, nodes: [tablet-1], name: after-wipe}
  - {do: wait_visible, name: after the wipe, write: after-wipe}
  - {do: sleep, for: 5s}
