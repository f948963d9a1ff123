# A tablet restarts while its only configured peer is down. It must serve at once, and find the peer when that returns.
groups:
  - {name: relay, role: relay}
  - {name: tablet, role: tablet, peers: [relay]}
steps:
  - {do: stop, nodes: [relay]}
  - {do: kill, nodes: [tablet]}
  - {do: recover, nodes: [tablet]}
  - {do: write, nodes: [tablet], name: offline-edit}
  - {do: sleep, for: 2s}
  - {do: recover}
  - {do: wait_visible, write: offline-edit}
