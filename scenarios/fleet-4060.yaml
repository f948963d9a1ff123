# The whole fleet, 60 relays and 4,000 tablets, at 250 writes/s: on sound links, then with stalls, cuts and silent drops on a tenth
# of the tablets, and then also with a root that is killed, paused, short of CPU time and stalled in fsync. It needs 60 machines with 8 cores.
dataset_keys: 100000
status_interval: 10s
traces_per_second: 2
full_scan_count: 1
groups:
  - {name: relay, role: relay, count: 60, peers: [relay], peer_count: 3, max_copies: 1.03, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 3390, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: observer, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, observer: true, link: {round_trip: 100ms, mbit_per_second: 20}}
  - {name: slow, role: tablet, count: 200, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 300ms, mbit_per_second: 1}}
  - {name: lossy, role: tablet, count: 400, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: sleep, for: 5s}
  - {do: phase, name: idle}
  - {do: sleep, for: 15s}
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet, observer], writes_per_second: 250}
  - {do: sleep, for: 1m}
  - {do: phase, name: faulty links}
  - {do: load, nodes: [tablet, observer, slow, lossy], writes_per_second: 250}
  - {do: link, nodes: [lossy], link: {round_trip: 100ms, mbit_per_second: 20, stall_every: 30s, stall_for: 4s, cut_every: 20s, drop_every: 60s}}
  - {do: sleep, for: 2m}
  - {do: phase, name: root killed}
  - {do: kill, nodes: [relay], root: true, for: 20s}
  - {do: sleep, for: 40s}
  - {do: phase, name: root paused}
  - {do: pause, nodes: [relay], root: true, for: 20s}
  - {do: sleep, for: 40s}
  - {do: phase, name: root throttled}
  - {do: throttle, nodes: [relay], root: true, for: 20s, cpu_percent: 2}
  - {do: sleep, for: 40s}
  - {do: phase, name: root disk stalled}
  - {do: stall_fsync, nodes: [relay], root: true, for: 20s}
  - {do: sleep, for: 40s}
