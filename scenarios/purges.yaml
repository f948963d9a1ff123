# Relays purge tombstones after 2 s, while tablets that hold the deleted values are offline, killed or restored from a backup.
# The low limits make them return by state, with markers or with a listing.
dataset_keys: 5000
verify: true
expects_purges: true
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], observer: true, max_copies: 1.02, arguments: [--snapshot-min-bytes=20000, --tombstone-retention=2s], link: {round_trip: 10ms, cut_every: 30s}}
  - {name: tablet, role: tablet, count: 6, peers: [relay], observer: true, max_copies: 1.02, arguments: [--retention-bytes=500000], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {name: replaced, role: tablet, count: 3, peers: [relay], observer: true, max_copies: 1.02, arguments: [--retention-bytes=500000], link: {round_trip: 100ms, mbit_per_second: 20, cut_every: 20s}}
steps:
  - {do: load, writes_per_second: 400, deletes_per_second: 40, reads_per_second: 500}
  - {do: sleep, for: 5s}
  - {do: backup, nodes: [replaced], for: 1ms}
  - {do: sleep, for: 3s}
  - {do: phase, name: faults}
  - {do: kill, nodes: [relay, tablet], count: 1, for: 1s, every: 4s, repeat: 14}
  - {do: pause, nodes: [relay, tablet], count: 1, for: 5s, every: 12s, repeat: 4}
  - {do: offline, nodes: [tablet], count: 2, for: 18s, every: 12s, repeat: 4}
  - {do: partition, count: 6, for: 8s, every: 25s, repeat: 2}
  - {do: wipe, nodes: [replaced], count: 1, for: 1s, every: 20s, repeat: 3}
  - {do: restore, nodes: [replaced], count: 1, for: 1s, every: 13s, repeat: 4}
  - {do: sleep, for: 60s}
