# The root of 4 relays with 40 tablets is killed, paused, short of CPU time and stalled in fsync, at 250 writes/s.
dataset_keys: 10000
groups:
  - {name: relay, role: relay, count: 4, peers: [relay], max_copies: 1.03, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 40, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: sleep, for: 5s}
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet], writes_per_second: 250}
  - {do: sleep, for: 10s}
  - {do: phase, name: root killed}
  - {do: kill, nodes: [relay], root: true, for: 15s}
  - {do: sleep, for: 25s}
  - {do: phase, name: root paused}
  - {do: pause, nodes: [relay], root: true, for: 15s}
  - {do: sleep, for: 25s}
  - {do: phase, name: root throttled}
  - {do: throttle, nodes: [relay], root: true, for: 15s, cpu_percent: 0.5}
  - {do: sleep, for: 25s}
  - {do: phase, name: root disk stalled}
  - {do: stall_fsync, nodes: [relay], root: true, for: 15s}
  - {do: sleep, for: 25s}
