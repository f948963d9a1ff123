# 55 nodes at 250 writes/s for 150 s, under every fault that the harness has, while tablets prune and take snapshots.
# Only sleep steps advance the schedule, so it also runs on several machines. Cut the power of any but the first two,
# whose imports, withheld blocks and disk replacements a restarted harness would not resume.
seed: 1
dataset_keys: 50000
full_scan_count: 55
verify: true
groups:
  - {name: depot, role: relay, peers: [relay], machines: [0], observer: true, max_copies: 1.1, arguments: &relay [--snapshot-min-bytes=200000], link: &backbone {round_trip: 10ms, cut_every: 30s}}
  - {name: relay, role: relay, count: 5, peers: [depot, relay], machines: [2, 3, 4, 5, 6], observer: true, max_copies: 1.1, arguments: *relay, link: *backbone}
  - {name: replaced-relay, role: relay, peers: [depot, relay], machines: [1], observer: true, max_copies: 1.1, arguments: *relay, link: *backbone}
  - name: tablet
    role: tablet
    count: 30
    peers: [relay]
    peer_count: 2
    machines: [2, 3, 4, 5, 6]
    observer: true
    max_copies: 1.02
    arguments: &tablet [--retention-bytes=2000000, --snapshot-min-bytes=200000]
    link: &cellular {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}
  - {name: away, role: tablet, count: 10, peers: [relay], peer_count: 2, machines: [2, 3, 4, 5, 6], observer: true, max_copies: 1.02, arguments: *tablet, link: *cellular}
  - {name: replaced, role: tablet, count: 8, peers: [depot, relay], peer_count: 2, machines: [1], observer: true, max_copies: 1.02, arguments: *tablet, link: *cellular}
steps:
  - {do: phase, name: peak}
  - {do: load, writes_per_second: 250, reads_per_second: 1500, edits_per_second: 25}
  - {do: sleep, for: 4s}
  - {do: backup, nodes: [replaced, replaced-relay], for: 1ms}
  - {do: sleep, for: 4s}

  - {do: phase, name: faults}
  - {do: kill, nodes: [tablet, away], count: 2, for: 1s, every: 2s, repeat: 70}
  - {do: kill, nodes: [relay], count: 1, for: 3s, every: 11s, repeat: 13}
  - {do: pause, nodes: [relay, tablet, away], count: 2, for: 5s, every: 6s, repeat: 23}
  - {do: offline, nodes: [tablet], count: 3, for: 8s, every: 7s, repeat: 20}
  - {do: partition, count: 22, for: 8s, every: 45s, repeat: 4}
  - {do: wipe, nodes: [replaced], count: 1, for: 1s, every: 13s, repeat: 10}
  - {do: restore, nodes: [replaced], count: 1, for: 1s, every: 11s, repeat: 12}
  # The overwrites make the connected tablets prune, and make a snapshot the cheaper way for those that are away.
  - {do: offline, nodes: [away], for: 30s, every: 70s, repeat: 2}
  - {do: sleep, for: 10s}
  - {do: import, nodes: [depot], name: first-import, blocks: 100000, keys: 5000, every: 1s, repeat: 1}
  - {do: sleep, for: 27s}

  # The depot's own writes descend from a block that it withholds, so its peers must stage them.
  - {do: phase, name: gap by error}
  - {do: offline, nodes: [depot], for: 2s}
  - {do: write, nodes: [depot], name: failing}
  - {do: withhold, nodes: [depot], write: failing}
  - {do: sleep, for: 15s}
  - {do: release, nodes: [depot]}
  - {do: phase, name: lost relay disk}
  - {do: sleep, for: 5s}
  - {do: wipe, nodes: [replaced-relay], for: 1s, every: 1s, repeat: 1}
  - {do: sleep, for: 23s}
  - {do: import, nodes: [depot], name: second-import, blocks: 100000, keys: 5000, every: 1s, repeat: 1}
  - {do: sleep, for: 27s}
  - {do: restore, nodes: [replaced-relay], for: 1s, every: 1s, repeat: 1}
  - {do: sleep, for: 15s}

  # This block is released only when the writes end.
  - {do: phase, name: gap by hang}
  - {do: offline, nodes: [depot], for: 2s}
  - {do: write, nodes: [depot], name: hanging}
  - {do: withhold, nodes: [depot], write: hanging, stall: true}
  - {do: sleep, for: 15s}
  # An edit can wait 5 s for a relay, which must not delay the start of the convergence time.
  - {do: load, writes_per_second: 250, reads_per_second: 1500}
  - {do: sleep, for: 5s}
