# One relay on 2 cores serves 200 tablets at peak, then through a tenfold burst for a minute.
dataset_keys: 100000
status_interval: 2s
groups:
  - {name: relay, role: relay, cores: 2}
  - {name: tablet, role: tablet, count: 200, peers: [relay], max_copies: 1.02, link: {round_trip: 100ms, mbit_per_second: 20}}
steps:
  - {do: phase, name: peak}
  - {do: load, nodes: [tablet], writes_per_second: 250}
  - {do: sleep, for: 20s}
  - {do: phase, name: burst}
  - {do: load, nodes: [tablet], writes_per_second: 2500, reads_per_second: 250}
  - {do: sleep, for: 60s}
  - {do: phase, name: recovery}
  - {do: load, nodes: [tablet], writes_per_second: 250}
  - {do: sleep, for: 10s}
  - {do: phase, name: peak again}
  - {do: sleep, for: 15s}
