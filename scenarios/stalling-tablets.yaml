# 60 relays on sound links must keep their sources while 60 tablets keep restarting on links that stall for 4 s.
# A tablet that advertises a route before it has heard one makes all relays chase a root that does not exist.
groups:
  - {name: relay, role: relay, count: 60, peers: [relay], peer_count: 3, max_copies: 1.03, link: {round_trip: 10ms}}
  - {name: tablet, role: tablet, count: 10, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms}}
  - {name: lossy, role: tablet, count: 60, peers: [relay], peer_count: 2, max_copies: 1.02, link: {round_trip: 100ms}}
steps:
  - {do: load, nodes: [tablet], writes_per_second: 20}
  - {do: sleep, for: 20s}
  - {do: phase, name: stalls}
  - {do: link, nodes: [lossy], link: {round_trip: 600ms, stall_every: 2s, stall_for: 4s}}
  - {do: kill, nodes: [lossy], count: 10, for: 100ms, every: 1s, repeat: 35}
  - {do: expect_same_source, nodes: [relay], for: 40s}
