# 300 peers that share a branch of 50,000 blocks, and keep writing, all connect to one node that lacks it.
# That node must receive each block once. Live writes must then keep flowing to it.
disable_discovery: true
status_interval: 2s
traces_per_second: 4
groups:
  - {name: relay, role: relay, count: 4, peers: [relay], max_copies: 2}
  - {name: receiver, role: relay, peers: [relay], max_copies: 1.02}
  - {name: peer, role: relay, count: 300, peers: [relay-0, receiver], max_copies: 2, link: {round_trip: 20ms}}
steps:
  - {do: phase, name: build}
  - {do: offline, nodes: [receiver]}
  - {do: import, nodes: [relay-0], name: branch, blocks: 50000}
  - {do: wait_converged, nodes: [relay, peer], timeout: 3m}
  - {do: load, nodes: [peer], writes_per_second: 50}
  - {do: sleep, for: 5s}
  - {do: phase, name: catch-up}
  - {do: recover}
  - {do: wait_visible, nodes: [receiver], write: branch, name: the branch}
  - {do: phase, name: live}
  - {do: sleep, for: 20s}
