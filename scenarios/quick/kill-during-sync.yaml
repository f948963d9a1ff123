# A tablet is killed in mid-sync, and nobody writes again. It must still converge.
groups:
  - {name: relay, role: relay}
  - {name: tablet, role: tablet, peers: [relay], link: {round_trip: 10ms, mbit_per_second: 4}}
steps:
  - {do: offline, nodes: [tablet]}
  - {do: import, nodes: [relay], name: chain, blocks: 10000}
  - {do: recover}
  - {do: kill_during_sync, nodes: [tablet], blocks: 7000, kills: 3}
