# Tablets take a snapshot while they hold staged blocks, and must not receive those again.
# The first snapshot lacks the staged branch, and the second contains it.
seed: 1
dataset_keys: 5000
disable_discovery: true
verify: true
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], observer: true, max_copies: 1.1, arguments: &snapshots [--snapshot-min-bytes=2000000]}
  - {name: depot, role: relay, peers: [relay], observer: true, max_copies: 1.1, arguments: *snapshots}
  - {name: early, role: tablet, count: 2, peers: [relay, depot], observer: true, max_copies: 1.02, arguments: *snapshots, link: &cellular {round_trip: 100ms, mbit_per_second: 20, cut_every: 10s}}
  - {name: late, role: tablet, count: 2, peers: [relay, depot], observer: true, max_copies: 1.02, arguments: *snapshots, link: *cellular}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 500}
  - {do: offline, nodes: [depot]}
  - {do: write, nodes: [depot], name: gap}
  - {do: withhold, nodes: [depot], write: gap}
  - {do: import, nodes: [depot], name: above, blocks: 5000}
  - {do: recover}
  - {do: wait_staged, nodes: [early, late], blocks: 5000}
  - {do: offline, nodes: [early, late]}
  - {do: import, nodes: [relay-0], name: overwrites, blocks: 100000, keys: 2000}
  - {do: wait_visible, nodes: [relay, depot], write: overwrites}
  - {do: sleep, for: 6s}

  - {do: phase, name: snapshot beside the gap}
  # A relay that withholds a block serves no snapshot, so the tablets must not choose it.
  - {do: offline, nodes: [depot]}
  - {do: recover, nodes: [early]}
  - {do: wait_pruned, nodes: [early], blocks: 100000}
  - {do: recover, nodes: [depot]}
  - {do: kill, nodes: [early-0], for: 200ms}
  - {do: sleep, for: 5s}
  - {do: release, nodes: [depot]}
  - {do: wait_visible, nodes: [relay, early], write: above}

  - {do: phase, name: snapshot across the gap}
  - {do: recover, nodes: [late]}
  - {do: wait_pruned, nodes: [late], blocks: 100000}
  - {do: wait_visible, write: above}
  - {do: sleep, for: 2s}
