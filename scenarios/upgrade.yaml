# The fleet starts on the released executable (--released-binary), where tablets prune, stage a branch and write offline.
# It is then upgraded in no order, under load and kills. Old and new nodes cannot sync, so each half writes on its own.
seed: 1
dataset_keys: 1000
verify: true
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], observer: true, max_copies: 1.02, arguments: [--snapshot-min-bytes=2000000], link: {round_trip: 10ms}}
  - {name: pruning, role: tablet, count: 4, peers: [relay], observer: true, max_copies: 1.02, arguments: &pruning [--retention-bytes=500000], link: &cellular {round_trip: 100ms, mbit_per_second: 20, cut_every: 20s}}
  - {name: away, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, arguments: *pruning, link: *cellular}
  - {name: late, role: tablet, peers: [relay], observer: true, max_copies: 1.02, empty_disk: true, stopped: true, link: *cellular}
steps:
  - {do: wait_converged, nodes: [relay, pruning, away]}
  - {do: offline, nodes: [away]}
  - {do: load, writes_per_second: 100, reads_per_second: 500}
  - {do: import, nodes: [relay-0], name: history, blocks: 300000, keys: 2000}
  - {do: wait_pruned, nodes: [pruning], blocks: 100000, timeout: 2m}
  - {do: wait_visible, nodes: [relay, pruning], write: history}
  - {do: offline, nodes: [relay-2]}
  - {do: write, nodes: [relay-2], name: gap}
  - {do: withhold, nodes: [relay-2], write: gap}
  - {do: import, nodes: [relay-2], name: branch, blocks: 1000}
  - {do: recover, nodes: [relay-2]}
  - {do: wait_staged, nodes: [relay-0], blocks: 1000}
  - {do: phase, name: upgrade}
  - {do: upgrade, nodes: [relay-0, pruning-0, pruning-1, away-0], for: 200ms}
  - {do: sleep, for: 2s}
  - {do: recover, nodes: [away-0]}
  - {do: kill, nodes: [relay-0, pruning-0, pruning-1, away-0], count: 1, for: 200ms, every: 2s, repeat: 8}
  - {do: import, nodes: [relay-1], name: old-half, blocks: 200000, keys: 2000}
  - {do: sleep, for: 20s}
  - {do: upgrade, nodes: [relay-1, relay-2, pruning-2, pruning-3, away-1], for: 200ms}
  - {do: sleep, for: 2s}
  - {do: release, nodes: [relay-2]}
  - {do: recover, nodes: [away-1]}
  - {do: wait_visible, nodes: [relay, pruning, away], name: from the old half, write: old-half}
  - {do: recover, nodes: [late]}
  - {do: upgrade, nodes: [late], for: 200ms}
  - {do: sleep, for: 10s}
