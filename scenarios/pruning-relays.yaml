# Every relay prunes, by size or by age, and purges, under every fault. Replaced relays join from state, and no node keeps all history.
dataset_keys: 5000
groups:
  - {name: sized, role: relay, count: 2, peers: [sized, aged, importer], observer: true, max_copies: 1.02, arguments: [--retention-bytes=2000000, --snapshot-min-bytes=50000, --tombstone-retention=4s], link: {round_trip: 10ms, cut_every: 30s}}
  - {name: aged, role: relay, count: 2, peers: [sized, aged, importer], observer: true, max_copies: 1.02, arguments: &aged [--retention-age=10s, --snapshot-min-bytes=50000, --tombstone-retention=4s], link: {round_trip: 10ms, cut_every: 30s}}
  - {name: importer, role: relay, peers: [sized, aged], observer: true, max_copies: 1.02, arguments: *aged}
  - {name: tablet, role: tablet, count: 6, peers: [sized, aged], observer: true, max_copies: 1.02, arguments: [--retention-age=5s], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s}}
steps:
  - {do: load, writes_per_second: 250, deletes_per_second: 25, reads_per_second: 1000}
  - {do: sleep, for: 5s}
  - {do: phase, name: faults}
  - {do: kill, nodes: [sized, aged, tablet], count: 1, for: 1s, every: 2s, repeat: 25}
  - {do: pause, nodes: [sized, aged, tablet], count: 1, for: 5s, every: 8s, repeat: 6}
  - {do: offline, nodes: [tablet], count: 2, for: 15s, every: 16s, repeat: 3}
  - {do: partition, count: 5, for: 15s, every: 30s, repeat: 2}
  - {do: import, nodes: [importer], name: first, blocks: 100000, keys: 2000}
  - {do: sleep, for: 25s}
  - {do: import, nodes: [importer], name: second, blocks: 100000, keys: 2000}
  - {do: sleep, for: 35s}
  - {do: wait_pruned, nodes: [sized, aged, importer, tablet], blocks: 150000, timeout: 1m}
  - {do: phase, name: lost disks}
  - {do: wipe, nodes: [sized-0], for: 1s}
  - {do: sleep, for: 2s}
  - {do: wait_visible, nodes: [sized-0], name: rebuild by size, write: second, timeout: 2m}
  - {do: wipe, nodes: [aged-0], for: 1s}
  - {do: sleep, for: 2s}
  - {do: wait_visible, nodes: [aged-0], name: rebuild by age, write: second, timeout: 2m}
