# Disks are replaced just before, during and just after partitions between two sites. Each node restarts where
# no relay in reach holds all that it had shown. It may wait, but must not answer with an older value.
seed: 1
dataset_keys: 5000
verify: true
groups:
  - {name: west, role: relay, count: 2, peers: [west, east], observer: true, max_copies: 1.1, link: &backbone {round_trip: 300ms}}
  - {name: east, role: relay, count: 2, peers: [west, east], observer: true, max_copies: 1.1, link: *backbone}
  - {name: replaced-relay, role: relay, peers: [west, east], observer: true, max_copies: 1.1, link: *backbone}
  - {name: west-tablet, role: tablet, count: 2, peers: [west], observer: true, max_copies: 1.02, link: &cellular {round_trip: 40ms, mbit_per_second: 20}}
  - {name: wiped, role: tablet, count: 3, peers: [west], observer: true, max_copies: 1.02, link: *cellular}
  - {name: restored, role: tablet, count: 3, peers: [east, west], observer: true, max_copies: 1.02, link: *cellular}
steps:
  - {do: load, writes_per_second: 250, reads_per_second: 1000}
  - {do: sleep, for: 2s}
  - {do: backup, nodes: [restored, replaced-relay], for: 1ms}
  - {do: sleep, for: 8s}

  # The backbone slows down, so the west lacks the last writes that tablets in the east showed.
  - {do: phase, name: before a partition}
  - {do: link, nodes: &relays [west, east, replaced-relay], link: &slow {round_trip: 3s}}
  - {do: sleep, for: 3s}
  - {do: wipe, nodes: [wiped], for: 500ms, every: 1s, repeat: 1}
  - {do: restore, nodes: [restored], for: 500ms}
  - {do: partition, nodes: [east, replaced-relay], for: 16s}
  - {do: link, nodes: *relays, link: *backbone}
  - {do: sleep, for: 23s}

  # The tablets spend the partition in the east, and restart in the west.
  - {do: phase, name: during a partition}
  - {do: partition, nodes: [west, west-tablet], for: 9s}
  - {do: sleep, for: 8s}
  - {do: wipe, nodes: [wiped], for: 1s, every: 1s, repeat: 1}
  - {do: restore, nodes: [restored], for: 1s}
  - {do: offline, nodes: [east, replaced-relay], for: 20s}
  - {do: sleep, for: 27s}

  # The same, while the east is down and the western relays have restarted since they last saw it.
  - {do: phase, name: restarted relays}
  - {do: partition, nodes: [west, west-tablet], for: 9s}
  - {do: sleep, for: 8s}
  - {do: wipe, nodes: [wiped], for: 1s, every: 1s, repeat: 1}
  - {do: restore, nodes: [restored], for: 1s}
  - {do: kill, nodes: [east, replaced-relay], for: 16s}
  - {do: kill, nodes: [west], for: 200ms}
  - {do: sleep, for: 23s}

  # A relay moves too. Its empty disk does not remember the east.
  - {do: phase, name: wiped relay}
  - {do: load, nodes: [west, east, west-tablet, wiped, restored], writes_per_second: 250, reads_per_second: 1000}
  - {do: partition, nodes: [west, west-tablet], for: 9s}
  - {do: sleep, for: 7s}
  - {do: wipe, nodes: [wiped], for: 2s, every: 1s, repeat: 1}
  - {do: restore, nodes: [restored], for: 2s}
  # The relay may hold the only other copy of a tablet's last write, and gets the time to forward it.
  - {do: sleep, for: 1s}
  - {do: wipe, nodes: [replaced-relay], for: 1s}
  - {do: pause, nodes: [east], for: 20s}
  - {do: sleep, for: 30s}

  # The tablets reconnect sooner than the relays do.
  - {do: phase, name: after a partition}
  - {do: partition, nodes: [west, west-tablet], for: 9s}
  - {do: sleep, for: 7s}
  - {do: wipe, nodes: [wiped], for: 2s, every: 1s, repeat: 1}
  - {do: restore, nodes: [restored], for: 2s}
  - {do: sleep, for: 1s}
  - {do: restore, nodes: [replaced-relay], for: 1s}
  - {do: link, nodes: *relays, link: *slow}
  - {do: sleep, for: 10s}
  - {do: link, nodes: *relays, link: *backbone}
  - {do: sleep, for: 5s}
