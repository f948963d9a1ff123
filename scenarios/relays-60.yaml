# The relay-to-relay traffic of the whole fleet: 60 relays at peak, with two tablets each.
groups:
  - {name: relay, role: relay, count: 60, peers: [relay], peer_count: 2, max_copies: 1.1, link: {round_trip: 20ms}}
  - {name: tablet, role: tablet, count: 120, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms}}
steps:
  - {do: sleep, for: 10s}
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet], writes_per_second: 250}
  - {do: sleep, for: 20s}
