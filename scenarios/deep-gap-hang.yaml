# One block is unreachable at depth 150,000 on all 20 relays, which keep announcing the heads above it.
# Reads of it hang. History below it must be visible, none above it, and other writes must keep flowing.
disable_discovery: true
groups:
  - {name: relay, role: relay, count: 20, peers: [relay], max_copies: 1.1}
  - {name: depot, role: relay, peers: [relay], max_copies: 1.02}
  - {name: tablet, role: tablet, count: 4, peers: [relay], memory_mb: 256, observer: true, link: {round_trip: 80ms, mbit_per_second: 20}}
steps:
  - {do: phase, name: build}
  - {do: offline, nodes: [depot, tablet]}
  - {do: import, nodes: [relay-0], name: below, blocks: 50000}
  - {do: write, nodes: [relay-0], name: gap}
  - {do: import, nodes: [relay-0], name: above, blocks: 150000}
  - {do: wait_converged, nodes: [relay], timeout: 5m}
  - {do: withhold, nodes: [relay], write: gap, stall: true}
  - {do: phase, name: fetch}
  - {do: recover}
  - {do: wait_visible, nodes: [depot, tablet], write: below, name: history below the gap}
  - {do: wait_staged, nodes: [depot, tablet], blocks: 150000, name: history above the gap, timeout: 2m}
  - {do: sleep, for: 2s}
  - {do: phase, name: gap idle}
  - {do: sleep, for: 20s}
  - {do: phase, name: gap under load}
  - {do: load, nodes: [depot, tablet], writes_per_second: 100}
  - {do: sleep, for: 15s}
  - {do: write, nodes: [tablet-0], name: other-branch}
  - {do: wait_visible, write: other-branch, name: another branch, timeout: 10s}
  - {do: load, writes_per_second: 0}
  - {do: expect_absent, nodes: [depot, tablet], write: gap}
  - {do: expect_absent, nodes: [depot, tablet], write: above}
  - {do: phase, name: release}
  - {do: release}
  - {do: wait_converged, name: after the release}
  - {do: sleep, for: 10s}
  - {do: phase, name: no gap idle}
  - {do: sleep, for: 20s}
