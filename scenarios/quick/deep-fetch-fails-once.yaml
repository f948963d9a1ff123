# A deep fetch is cut once, and nobody writes again. The tablet must resume it without a refetch.
groups:
  - {name: relay, role: relay}
  - {name: tablet, role: tablet, peers: [relay], link: {round_trip: 10ms, mbit_per_second: 4}}
steps:
  - {do: offline, nodes: [tablet]}
  - {do: import, nodes: [relay], name: chain, blocks: 10000}
  - {do: recover}
  - {do: wait_stored, nodes: [tablet], blocks: 3000}
  - {do: cut, nodes: [tablet]}
