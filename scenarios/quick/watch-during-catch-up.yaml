# Watchers on replicas that catch up on puts and deletes of the same keys must never see a put after its delete.
groups:
  - {name: relay, role: relay}
  - {name: offline, role: tablet, peers: [relay], observer: true, link: {mbit_per_second: 0.5, bytes_per_connection: 30000}}
  - {name: killed, role: tablet, peers: [relay], observer: true, link: {mbit_per_second: 0.5}}
steps:
  - {do: load, nodes: [relay], writes_per_second: 400}
  - {do: sleep, for: 500ms}
  - {do: offline, nodes: [offline], for: 2s}
  - {do: kill, nodes: [killed], for: 2s}
  - {do: sleep, for: 3s}
