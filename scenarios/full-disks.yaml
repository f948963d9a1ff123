# History outgrows the disks of tablets while the only relay has it. Then another program fills
# the disks of a tablet and of a relay. The other nodes must go on, and all must recover by themselves.
seed: 1
dataset_keys: 1000
verify: true
groups:
  - {name: relay, role: relay, observer: true, max_copies: 1.02}
  - {name: small-relay, role: relay, peers: [relay], disk_mb: 600, stopped: true, observer: true, max_copies: 1.02}
  - {name: small, role: tablet, count: 2, peers: [relay], disk_mb: 150, observer: true, max_copies: 1.02, arguments: [--snapshot-min-bytes=-1], link: &cellular {round_trip: 40ms}}
  - {name: tablet, role: tablet, count: 4, peers: [small-relay, relay], observer: true, max_copies: 1.02, link: *cellular}
steps:
  - {do: load, writes_per_second: 100, reads_per_second: 300}
  - {do: import, nodes: [relay], name: history, blocks: 1200000, keys: 2000}
  - {do: wait_visible, nodes: [small], name: history on small disks, write: history, timeout: 2m}
  - {do: recover, nodes: [small-relay]}
  - {do: wait_visible, write: history, timeout: 2m}
  - {do: phase, name: filled}
  - {do: fill_disk, nodes: [small-relay, small-0], for: 30s}
  - {do: sleep, for: 10s}
  - {do: write, nodes: [tablet-0], name: while-full}
  - {do: wait_visible, nodes: [relay, tablet, small-1], name: beside full disks, write: while-full, timeout: 10s}
  - {do: sleep, for: 25s}
