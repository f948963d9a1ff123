# Two depots and a read-only catalogue. Technicians move between the depots and back, also while offline, and one is demoted, under the usual faults.
datasets:
  - {name: north, relays: [north, hub]}
  - {name: south, relays: [south, hub]}
  - {name: catalogue, relays: [hub, north]}
verify: true
groups:
  - {name: hub, role: relay, max_copies: 1.1}
  - {name: north, role: relay, peers: [hub], max_copies: 1.1}
  - {name: south, role: relay, peers: [hub], max_copies: 1.1}
  - {name: van, role: tablet, count: 3, peers: [north], listen: true, observer: true, max_copies: 1.1, grant: {write: [north], read: [catalogue]}, link: {round_trip: 40ms, cut_every: 5s}}
  - {name: truck, role: tablet, count: 2, peers: [south], observer: true, max_copies: 1.1, grant: {write: [south], read: [catalogue]}, link: {round_trip: 40ms}}
steps:
  - {do: load, writes_per_second: 150, reads_per_second: 200, edits_per_second: 5}
  - {do: sleep, for: 2s}
  - {do: backup, nodes: [van-1, south], for: 1ms}
  - {do: kill, count: 1, for: 500ms, every: 2s, repeat: 6}
  - {do: offline, nodes: [van-0], for: 4s}
  - {do: sleep, for: 1s}
  - {do: grant, nodes: [van-0, van-1], grant: {write: [south], read: [catalogue]}}
  - {do: grant, nodes: [truck-0], grant: {read: [south, catalogue]}}
  - {do: sleep, for: 12s}
  - {do: restore, nodes: [van-1], for: 200ms}
  - {do: wipe, nodes: [truck-0], for: 200ms}
  - {do: sleep, for: 4s}
  - {do: partition, nodes: [north, van-2], for: 5s}
  - {do: grant, nodes: [van-2], grant: {write: [south]}}
  - {do: grant, nodes: [van-0, truck-0], grant: {write: [north, south], read: [catalogue]}}
  - {do: pause, nodes: [hub], for: 2s}
  - {do: sleep, for: 8s}
  - {do: restore, nodes: [south], for: 200ms}
  - {do: sleep, for: 4s}
  - {do: wipe, nodes: [north], for: 200ms}
  - {do: grant, nodes: [van-1, van-2], grant: {write: [north], read: [catalogue]}}
  - {do: sleep, for: 6s}
