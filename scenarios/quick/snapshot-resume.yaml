# A tablet that keeps writing takes a snapshot through 50 kB connections, a kill and a change of relay.
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], max_copies: 1.02, arguments: [--snapshot-min-bytes=200000]}
  - {name: tablet, role: tablet, peers: [relay], observer: true, link: {round_trip: 20ms, mbit_per_second: 2, bytes_per_connection: 50000}}
steps:
  - {do: wait_converged}
  - {do: offline, nodes: [tablet]}
  - {do: load, writes_per_second: 40}
  - {do: import, nodes: [relay-0], name: history, blocks: 40000, keys: 10000}
  - {do: wait_visible, nodes: [relay], write: history}
  - {do: recover}
  - {do: wait_snapshot, nodes: [tablet], bytes: 100000}
  - {do: kill, nodes: [tablet], for: 1ms}
  - {do: kill, nodes: [relay-0], for: 1s}
  - {do: wait_snapshot, nodes: [tablet], bytes: 300000}
  - {do: kill, nodes: [relay-1], for: 1s}
  - {do: wait_pruned, nodes: [tablet], blocks: 40000}
  - {do: wait_visible, nodes: [tablet], write: history}
