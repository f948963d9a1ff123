# Disks are wiped and restored under load. No node may answer with an older value than before.
dataset_keys: 1000
groups:
  - {name: relay, role: relay}
  - {name: tablet, role: tablet, count: 2, peers: [relay], observer: true, link: {round_trip: 40ms}}
steps:
  - {do: backup, nodes: [tablet-0], for: 1ms}
  - {do: load, writes_per_second: 100, reads_per_second: 300}
  - {do: sleep, for: 2s}
  - {do: restore, nodes: [tablet-0], for: 200ms}
  - {do: wipe, nodes: [tablet-1], for: 200ms}
  - {do: sleep, for: 2s}
