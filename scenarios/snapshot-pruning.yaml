# Tablets prune under kills and cuts. Then a write older than their retained history arrives, they sync
# with each other while no relay runs, and each relay in turn loses its disk.
# The overwrites take under the default 16 MiB on the wire, so the relays have a lower threshold for state.
dataset_keys: 1000
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], observer: true, max_copies: 1.02, cores: 4, arguments: [--snapshot-min-bytes=1000000]}
  - {name: small, role: tablet, count: 2, peers: [relay, large], listen: true, observer: true, max_copies: 1.02, arguments: [--retention-bytes=2000000, --snapshot-min-bytes=-1], link: {round_trip: 20ms, cut_every: 10s}}
  - {name: large, role: tablet, count: 2, peers: [relay, large], listen: true, observer: true, max_copies: 1.02, arguments: [--retention-bytes=25000000, --snapshot-min-bytes=-1], link: {round_trip: 20ms, cut_every: 10s}}
  - {name: away, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: wait_converged}
  - {do: offline, nodes: [away]}
  - {do: write, nodes: [away-0], name: old-write}
  - {do: load, writes_per_second: 250, reads_per_second: 500}
  - {do: phase, name: pruning}
  - {do: kill, nodes: [small, large], count: 1, for: 200ms, every: 2s, repeat: 8}
  - {do: import, nodes: [relay-0], name: history, blocks: 500000, keys: 5000}
  - {do: wait_pruned, nodes: [small, large], blocks: 100000, timeout: 2m}
  - {do: wait_visible, nodes: [relay, small, large], write: history, timeout: 2m}
  - {do: sleep, for: 16s}
  - {do: phase, name: old write}
  - {do: recover, nodes: [away-0]}
  - {do: wait_visible, nodes: [small, large], name: old write, write: old-write}
  - {do: wait_pruned, nodes: [away-0], blocks: 500000}
  - {do: phase, name: no relay}
  - {do: kill, nodes: [relay]}
  - {do: sleep, for: 3s}
  - {do: write, nodes: [small-0], name: from-small}
  - {do: write, nodes: [large-0], name: from-large}
  - {do: wait_visible, nodes: [small, large], name: from small, write: from-small}
  - {do: wait_visible, nodes: [small, large], name: from large, write: from-large}
  - {do: recover, nodes: [relay]}
  - {do: wait_visible, nodes: [relay], write: from-small}
  - {do: phase, name: lost disks}
  - {do: wipe, nodes: [relay-0], for: 1s}
  # This tablet takes a snapshot while only one relay has the history.
  - {do: recover, nodes: [away-1]}
  - {do: sleep, for: 2s}
  - {do: wait_visible, nodes: [relay-0], name: rebuild, write: from-small, timeout: 2m}
  - {do: wipe, nodes: [relay-1], for: 1s}
  - {do: sleep, for: 2s}
  - {do: wait_visible, nodes: [relay-1], name: rebuild, write: from-small, timeout: 2m}
  - {do: wait_visible, write: old-write}
