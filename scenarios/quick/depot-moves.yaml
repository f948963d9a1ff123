# A technician moves to another depot while offline, is killed, and moves back. Every write survives, and no read goes backwards.
datasets: [{name: north, relays: [relay]}, {name: south, relays: [relay]}, {name: catalogue, relays: [relay]}]
groups:
  - {name: relay, role: relay}
  - {name: van, role: tablet, count: 2, peers: [relay], observer: true, grant: {write: [north], read: [catalogue]}}
steps:
  - {do: load, writes_per_second: 100, reads_per_second: 200}
  - {do: offline, nodes: [van-0], for: 1s}
  - {do: grant, nodes: [van-0], grant: {write: [south], read: [catalogue]}}
  - {do: sleep, for: 1s}
  - {do: kill, nodes: [van-0], for: 100ms}
  - {do: sleep, for: 1s}
  - {do: grant, nodes: [van-0], grant: {write: [north]}}
  - {do: sleep, for: 2s}
