# An empty tablet with a 256 MB cap takes 2 million blocks through a link that is cut every
# few seconds, and is killed at random points. It changes relays once.
disable_discovery: true
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], cores: 4}
  - {name: tablet, role: tablet, peers: [relay], empty_disk: true, stopped: true, memory_mb: 256, link: {cut_every: 3s}}
steps:
  - {do: phase, name: build}
  - {do: import, nodes: [relay-0], name: chain, blocks: 2000000}
  - {do: wait_converged, nodes: [relay], timeout: 5m}
  - {do: stop, nodes: [relay-1]}
  - {do: phase, name: catch-up}
  - {do: recover, nodes: [tablet]}
  - {do: kill_during_sync, nodes: [tablet], blocks: 1000000, kills: 4, timeout: 5m}
  - {do: kill, nodes: [relay-0]}
  - {do: recover, nodes: [relay-1]}
  - {do: kill_during_sync, nodes: [tablet], blocks: 800000, kills: 4, timeout: 5m}
  - {do: wait_visible, nodes: [tablet], write: chain, timeout: 5m}
