# Liveness: slow links, idle links and dead connections

All figures are from one shared 32-core machine, whose load was mostly above 30. "Before" is commit fbfa372 unless a row says otherwise.

## Problem

One set of fixed timeouts served three needs that conflict. It closed every connection on a link that was slow but working.
It kept an idle tablet's radio awake. And after a silent drop it waited 3.5 s before it dialled.

## One owner

`overlay` and `syncer` each had a choice of source and a 3.5 s silence detector, and `overlay` read the real clock.

| Option | Outcome |
|---|---|
| Give `overlay` a clock and a network interface | Not built. Its goroutines and map order would still defeat a seed. |
| Run it under `testing/synctest` | Tried for one test of `syncer`. The process-wide zstd encoders hold channels, which may not cross bubbles, so the second use crashed. |
| **Extract `topology`, a planner without I/O** | Chosen. `overlay` and the simulator are its two drivers. |

`tree` has the one detector and the one choice. `topology` gives it a relay's load in three classes, and gets back which link is the upstream and which are silent.
The extraction of `tree` left the 400 trace digests unchanged. A tablet no longer returns to its old relay after a failover, unless that is much nearer.

| | Before | After |
|---|---|---|
| Lines | `overlay` 2,602; the tree and keepalives in `syncer` 379 | `overlay` 1,493; `topology` 1,913; `tree` 907 |
| Named durations, with the features below | 50 | 48 |
| Of those, not derived from another | 50 | 22 |

## Slow links

| Link | Before | After |
|---|---|---|
| 2 kB/s through a proxy, a 20 kB value in each direction | never | 10.6 s |
| 2 kB/s on packets, 200 kB; queues of 8 and 64 kB | not run | down 118 and 122 s; up 123 and 128 s |
| A round trip of 5.5 s, five writes each way | never | 29 s |
| 256 kbit/s with a full queue of 8 s, five writes each way | never | 63, 63, 64 and 87 s |

These changes were not timed separately.

- **Bytes are liveness, and progress.** One TLS record takes 8 s at 2 kB/s. Only the bytes of an incomplete frame count as a fetch's progress,
  or else a peer that announces and never serves would look busy.
- **The handshake seeds the round trip,** and a later ping no longer voids the sample of an earlier one.
- **A request waits behind the node's own packs,** while keepalives still arrive. So the stop timeout adds the age of the open ping.
  The first version relied on the periodic ping, which can be 30 s away, and a test at 100 B/s showed that.
- **Dials.** Simply doubling the timeout would leave the reconnect after an outage to the kernel's SYN backoff, up to 32 s. So one long dial runs beside the ordinary ones.
- **Silence.** Doubling after every timeout would climb to minutes on a link whose NAT drops a mapping every minute. A quick reconnect shows that only the
  connection was dead, so the timeout doubles only after a slow reconnect, or a connection that died young. Pings carry the count, since a tablet tries many relays.

The uploads on packets wrote 249 and 285 kB to their sockets for 200 kB, so some of their connections were still replaced.

## Idle and offline tablets

IP packets per minute on the veth of a tablet with two relays, both directions, in minutes 7 to 10 of each state unless noted. One run each.

| State | Before | After |
|---|---|---|
| Idle | 160 | 8 |
| The relays refuse connections | 164 | 8 |
| The relays' host drops all packets | 125 | 25 |
| Another node writes once a second, 2 minutes | 772 | 906 |
| The same in `upload_only`; in `off`, about minutes 5 to 10 | | 1; 0 |

The idle interval stops at 40 s, and the offline one at 20 s, because a tablet must be current within 60 s of its link's return. That has costs:

- An idle tablet whose connections all die misses writes for up to 46 s instead of 5.5 s.
- A tablet that has been offline for minutes returns up to 20 s late instead of 2 to 5 s, unless it had no route or its app reports the change.
  `reconnect-storm-1000` drops packets for 5 minutes and reports nothing, so expect its tablets to return over about 20 s. It was not rerun.

The offline rows above were measured with an interval of 45 s. That broke the promise under defaults: ten minutes of peak writes are 14 MB at 22.8 kB/s,
or 22 s at 5 Mbit/s, and one failed dial made the wait 90 s. At 20 s a tablet dials 2.25 times as often; its packets were not counted again.

After a change of address, a write reached a relay in 37 to 42 ms with `dagkv network-changed`, two commands included, and in 2.4 to 5.0 s without.

Android's DNS proxy is called as its own client library does. The NDK would need cgo, and a fixed public nameserver would bypass private DNS, VPNs and DNS64.
That code, and the handling of reclaimed sockets, are tested against mocks on Linux, not on a phone.

## Links that stall and drop

The target was a p99 of 6 s on the last replica. A drop kills the standby too, so it cost 3.5 s and a handshake, and a stall in that time added 4 s.
Now a pause of 0.6 s in the live stream sends a ping, and if both relays miss it the tablet dials a third.

Failing over to the standby that early was not built: a busy relay would lose its tablets to another. Only a newer connection takes over, since it proves that the link works.
The first version pinged after every write, which cost 1,006 packets per minute at one write a second; at most one ping in 2 s costs the 906 above.

p99 in seconds. The simulated rows differ only in this mechanism, and write 20 times a second. The real ones compare with fbfa372, with 4 minutes of faults.

| Fleet | Measure | Without | With | Stalls alone |
|---|---|---|---|---|
| 100 processes: `fleet-100` with 6 relays and 20 faulty links, 3 seeds | All pairs | 3.9, 3.9, 3.9 | 3.7, 3.8, 3.7 | |
| | Slowest replica | 5.9, 5.9, 6.8 | 4.7, 5.1, 6.7 | |
| | Last replica | 7.1, 6.9, 8.3 | 6.3, 6.6, 7.8 | |
| `fleetsim -discovery -relays 6 -tablets 200 -faulty 20 -rate 20 -duration 4m`, 3 seeds | All pairs | 3.1, 3.1, 3.4 | 2.4, 2.6, 2.9 | |
| | Slowest replica | 5.9, 5.7, 6.3 | 4.3, 4.2, 6.3 | 3.9 |
| | Last replica | 6.7, 7.1, 7.5 | 5.3, 4.8, 6.7 | 4.1 |
| `fleetsim -discovery -faulty 400 -rate 20 -duration 1m`, 4,060 nodes, 1 seed | All pairs; maximum | 3.5; 13.5 | 2.5; 11.3 | |
| | Last replica | 8.7 | 10.5 | 4.6 to 5.1 |

So the target is missed. With 400 faulty links, a p99 over one minute is nearly the worst single outage, so the last row compares two single events.
In 1,200 simulated tablet-minutes, 11 outages delayed a sound tablet's write by over 6 s. Nine were two stalls 0.1 to 1.1 s apart, with a cut or a drop among them, so
the tablet had to reconnect and fetch in the gap. That takes four or more round trips. The other two were three faults within 6 s.
Shorter timeouts would not help those nine. Fewer round trips would help some, by TCP Fast Open or TLS early data, which crypto/tls lacks over TCP.
