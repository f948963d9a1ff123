# A peer announces a head and hangs on every read of it. Healthy branches must arrive,
# and the receiver's own writes must spread, while that lasts.
disable_discovery: true
groups:
  - {name: healthy, role: relay}
  - {name: faulty, role: relay, peers: [healthy]}
  - {name: receiver, role: tablet, peers: [faulty, healthy]}
steps:
  - {do: offline, nodes: [faulty]}
  - {do: write, nodes: [faulty], name: head}
  - {do: withhold, nodes: [faulty], write: head, stall: true}
  - {do: recover}
  - {do: sleep, for: 3s}
  - {do: import, nodes: [healthy], name: branch, blocks: 500}
  - {do: wait_visible, nodes: [receiver], write: branch, timeout: 30s}
  - {do: write, nodes: [receiver], name: own}
  - {do: wait_visible, write: own, timeout: 30s}
  - {do: expect_absent, nodes: [receiver, healthy], write: head}
