# A bit flips in a write that only an offline tablet has, and its later writes must stay visible. Then a relay
# can never again read a block that only it has merged, and the fleet must converge through its state.
seed: 1
dataset_keys: 1000
verify: true
groups:
  - {name: relay, role: relay, count: 2, peers: [relay], observer: true, max_copies: 1.02}
  - {name: tablet, role: tablet, count: 3, peers: [relay], observer: true, max_copies: 1.02, link: &cellular {round_trip: 100ms, mbit_per_second: 20}}
  - {name: late, role: tablet, peers: [relay], observer: true, max_copies: 1.02, empty_disk: true, stopped: true, link: *cellular}
steps:
  - {do: load, nodes: [tablet], writes_per_second: 50, reads_per_second: 200}
  - {do: offline, nodes: [tablet-0]}
  - {do: write, nodes: [tablet-0], name: damaged, random_bytes: 4096}
  - {do: sleep, for: 3s}
  - {do: damage_write, nodes: [tablet-0], write: damaged, for: 200ms}
  - {do: sleep, for: 3s}
  - {do: wait_visible, nodes: [tablet-0], write: damaged, timeout: 5s}
  - {do: recover, nodes: [tablet-0]}
  - {do: wait_visible, nodes: [relay, tablet], name: damaged write, write: damaged}
  - {do: phase, name: unreadable block}
  - {do: offline, nodes: [relay-0]}
  - {do: write, nodes: [relay-0], name: unreadable}
  - {do: withhold, nodes: [relay-0], write: unreadable, lost: true}
  - {do: write, nodes: [relay-0], name: above}
  - {do: recover, nodes: [relay-0, late]}
  - {do: write, nodes: [late], name: from-late}
  - {do: wait_visible, name: across the gap, write: above, timeout: 2m}
