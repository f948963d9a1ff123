# The lowest block of a 2-million-block branch is withheld, so a tablet with a 256 MB cap must stage
# all of it. The tablet is killed at random points while it stages, and again while it merges.
groups:
  - {name: relay, role: relay, cores: 4}
  - {name: tablet, role: tablet, peers: [relay], memory_mb: 256, link: {cut_every: 3s}}
steps:
  - {do: phase, name: build}
  - {do: offline, nodes: [tablet]}
  - {do: write, nodes: [relay], name: gap}
  - {do: import, nodes: [relay], name: chain, blocks: 2000000}
  - {do: withhold, nodes: [relay], write: gap}
  - {do: phase, name: stage}
  - {do: recover}
  - {do: load, reads_per_second: 20}
  - {do: kill_during_sync, nodes: [tablet], blocks: 1900000, kills: 6, timeout: 5m}
  - {do: wait_staged, nodes: [tablet], blocks: 2000010, timeout: 5m}
  - {do: write, nodes: [tablet], name: local}
  - {do: wait_visible, write: local, timeout: 10s}
  - {do: expect_absent, nodes: [tablet], write: chain}
  - {do: phase, name: merge}
  - {do: release}
  - {do: kill_during_sync, nodes: [tablet], blocks: 1900000, kills: 6, timeout: 5m}
  - {do: wait_visible, nodes: [tablet], write: chain, timeout: 5m}
