# Tablets that keep writing, and empty ones, take snapshots at 250 writes/s through cuts, 50 kB
# connections, kills and changes of relay. Two more are killed again and again during the switch.
# The overwrites take under the default 16 MiB on the wire, so the relays have a lower threshold for state.
dataset_keys: 20000
groups:
  - {name: relay, role: relay, count: 3, peers: [relay], observer: true, max_copies: 1.02, cores: 4, arguments: [--snapshot-min-bytes=4000000]}
  - {name: online, role: tablet, count: 4, peers: [relay], observer: true, max_copies: 1.02, link: {round_trip: 100ms}}
  - {name: short, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, memory_mb: 256, link: {round_trip: 20ms, mbit_per_second: 20, bytes_per_connection: 50000}}
  - {name: cut, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, memory_mb: 256, link: {round_trip: 100ms, mbit_per_second: 2, cut_every: 3s, stall_every: 20s, stall_for: 3s}}
  - {name: empty, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, memory_mb: 256, empty_disk: true, stopped: true, link: {round_trip: 100ms, mbit_per_second: 2, cut_every: 3s}}
  - {name: switching, role: tablet, count: 2, peers: [relay], observer: true, max_copies: 1.02, memory_mb: 256, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: wait_converged, nodes: [relay, online, short, cut, switching]}
  - {do: load, writes_per_second: 250, reads_per_second: 500}
  - {do: sleep, for: 2s}
  - {do: offline, nodes: [short, cut, switching]}
  - {do: import, nodes: [relay-0], name: history, blocks: 400000, keys: 80000}
  - {do: wait_visible, nodes: [relay], write: history}
  - {do: phase, name: download}
  - {do: recover, nodes: [short, cut, empty]}
  - {do: wait_snapshot, nodes: [short, cut, empty], bytes: 500000}
  # A write reaches the fleet while its tablet is still downloading.
  - {do: write, nodes: [cut-0], name: upload}
  - {do: wait_visible, nodes: [online], name: upload, write: upload}
  - {do: wait_snapshot, nodes: [cut-0], bytes: 500000}
  - {do: kill, nodes: [short, cut, empty], count: 2, for: 200ms, every: 3s, repeat: 8}
  - {do: kill, nodes: [relay], count: 1, for: 6s, every: 8s, repeat: 4}
  - {do: write, nodes: [switching-0], name: offline-write}
  - {do: wait_pruned, nodes: [short, cut, empty], name: snapshot, blocks: 400000, timeout: 5m}
  - {do: phase, name: switch}
  - {do: recover, nodes: [switching]}
  - {do: kill_during_install, nodes: [switching], kills: 30, for: 30ms}
  - {do: wait_visible, write: offline-write}
  - {do: wait_visible, write: history}
