# An incompressible block of 4 MiB crosses, in both directions, a link whose connections carry 50 kB each.
groups:
  - {name: relay, role: relay}
  - {name: tablet, role: tablet, peers: [relay], link: {bytes_per_connection: 50000}}
steps:
  - {do: write, nodes: [relay], name: down, random_bytes: 4190208}
  - {do: wait_visible, nodes: [tablet], write: down, name: to the tablet, timeout: 5m}
  - {do: write, nodes: [tablet], name: up, random_bytes: 4190208}
  - {do: wait_visible, nodes: [relay], write: up, name: to the relay, timeout: 5m}
