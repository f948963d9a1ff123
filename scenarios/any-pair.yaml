# A chain with every pairing of role and retention, in which each node has only its two neighbours.
# Nodes fall behind what their neighbours have pruned, write meanwhile, and lose their disks.
seed: 1
dataset_keys: 1000
disable_discovery: true
verify: true
groups:
  - {name: relay-a, role: relay, observer: true, max_copies: 1.02}
  - {name: pruning-relay-a, role: relay, peers: [relay-a], observer: true, max_copies: 1.02, arguments: &pruning [--retention-bytes=500000], link: &link {round_trip: 40ms, cut_every: 20s}}
  - {name: pruning-relay-b, role: relay, peers: [pruning-relay-a], observer: true, max_copies: 1.02, arguments: *pruning, link: *link}
  - {name: pruning-tablet-a, role: tablet, listen: true, peers: [pruning-relay-b], observer: true, max_copies: 1.02, arguments: *pruning, link: *link}
  - {name: pruning-tablet-b, role: tablet, listen: true, peers: [pruning-tablet-a], observer: true, max_copies: 1.02, arguments: *pruning, link: *link}
  - {name: tablet-a, role: tablet, listen: true, peers: [pruning-tablet-b], observer: true, max_copies: 1.02, link: *link}
  - {name: pruning-tablet-c, role: tablet, peers: [relay-a], observer: true, max_copies: 1.02, arguments: *pruning, link: *link}
  - {name: tablet-b, role: tablet, peers: [pruning-relay-a], observer: true, max_copies: 1.02, link: *link}
steps:
  - {do: load, writes_per_second: 100, reads_per_second: 500}
  - {do: offline, count: 2, for: 12s, every: 15s, repeat: 4}
  - {do: kill, count: 1, for: 500ms, every: 5s, repeat: 12}
  - {do: sleep, for: 1s}
  - {do: import, nodes: [relay-a], name: first, blocks: 250000, keys: 2000}
  - {do: sleep, for: 60s}
  - {do: wait_visible, name: first import, write: first}
  - {do: phase, name: both sides prune}
  - {do: partition, nodes: [pruning-tablet-a, pruning-tablet-b, tablet-a]}
  - {do: import, nodes: [tablet-a], name: site, blocks: 250000, keys: 2000}
  - {do: import, nodes: [relay-a], name: depot, blocks: 250000, keys: 2000}
  - {do: wait_pruned, nodes: [pruning-relay-b, pruning-tablet-a], blocks: 300000}
  - {do: recover}
  - {do: wait_visible, name: from the site, write: site}
  - {do: wait_visible, name: from the depot, write: depot}
  - {do: phase, name: lost disks}
  - {do: wipe, nodes: [pruning-relay-b, tablet-a, tablet-b], count: 1, for: 500ms, every: 15s, repeat: 2}
  - {do: sleep, for: 30s}
