# 300 peers that share a branch of 50,000 blocks, and keep writing, all connect to one node that lacks it.
# That node must receive each block once. Live writes must then keep flowing to it.
# The first phases compare live latency before and during the scrub. The sleeps let it run on several machines.
dataset_keys: 500000
disable_discovery: true
status_interval: 2s
traces_per_second: 4
groups:
  - {name: relay, role: relay, count: 4, peers: [relay], max_copies: 1.1}
  - {name: receiver, role: relay, peers: [relay], max_copies: 1.02}
  - {name: peer, role: relay, count: 300, peers: [relay-0, receiver], max_copies: 1.1, link: {round_trip: 20ms}}
steps:
  - {do: load, nodes: [peer], writes_per_second: 50}
  - {do: sleep, for: 5s}
  - {do: phase, name: no scrub}
  - {do: sleep, for: 30s}
  # A node's first scrub starts a minute after its process, and takes over 30 s on this dataset.
  - {do: phase, name: scrubs start}
  - {do: sleep, for: 27s}
  - {do: phase, name: scrub}
  - {do: sleep, for: 30s}
  - {do: load, writes_per_second: 0}
  - {do: wait_converged}

  - {do: phase, name: build}
  - {do: offline, nodes: [receiver]}
  - {do: import, nodes: [relay-0], name: branch, blocks: 50000}
  - {do: sleep, for: 45s}
  - {do: wait_converged, nodes: [relay, peer], timeout: 3m}
  - {do: load, nodes: [peer], writes_per_second: 50}
  - {do: sleep, for: 5s}
  - {do: phase, name: catch-up}
  - {do: recover}
  - {do: wait_visible, nodes: [receiver], write: branch, name: the branch}
  - {do: sleep, for: 10s}
  - {do: phase, name: live}
  - {do: sleep, for: 20s}
