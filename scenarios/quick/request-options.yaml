# Edits use If-Match, ?wait=relay and ?after= while a tablet is offline and another loses its disk.
verify: true
groups:
  - {name: relay, role: relay}
  - {name: tablet, role: tablet, count: 2, peers: [relay], observer: true, link: {round_trip: 40ms}}
steps:
  - {do: load, writes_per_second: 100, edits_per_second: 50}
  - {do: sleep, for: 1s}
  - {do: offline, nodes: [tablet-1], for: 1s}
  - {do: wipe, nodes: [tablet-0], for: 200ms}
  - {do: sleep, for: 2s}
