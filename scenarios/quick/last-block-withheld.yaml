# The last needed block is withheld and later released, with no new write.
groups:
  - {name: relay, role: relay}
  - {name: tablet, role: tablet, peers: [relay]}
steps:
  - {do: offline, nodes: [tablet]}
  - {do: import, nodes: [relay], name: below, blocks: 500}
  - {do: write, nodes: [relay], name: gap}
  - {do: import, nodes: [relay], name: above, blocks: 500}
  - {do: withhold, nodes: [relay], write: gap}
  - {do: recover}
  - {do: wait_visible, nodes: [tablet], write: below}
  - {do: wait_stored, nodes: [tablet], blocks: 1020}
  - {do: expect_absent, nodes: [tablet], write: above}
  - {do: expect_absent, nodes: [tablet], write: gap}
  - {do: release}
  - {do: wait_visible, nodes: [tablet], write: above}
