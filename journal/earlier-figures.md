# Figures of earlier builds, side by side

The manual has only the latest figures. These are the comparisons that it had at 47eee03, including the results that became worse.
The first release is fbfa372, the second is caf0db8 or a build just before it, and the current version is 0d5ee6e.

## Orders

This is the main job: a tablet returns after an absence while the fleet keeps editing work orders of 1.2 kB at 250 writes/s. It has 2 vCPUs, a 256 MB cap,
a cold page cache and a TCP proxy with a round trip of 100 ms. Its relay has 4 vCPUs and has just started. The time runs from the start of the tablet's
process until it lacks at most one second of writes. [bench/README.md](../bench/README.md#orders) has the details.

The current version and the second release (caf0db8) ran alternately, three times each, on an idle [machine A](../docs/performance.md#method).
The history has 1.6 million writes and 400,000 initial keys, a ninth of the full size in writes. Figures are medians, with the range of the times in parentheses.

```sh
go -C bench run . orders --writes 1600000 --seed 23 --dagkv CHECKOUT --away 5m --mbit 5,20,100
```

| Away, link | Version | Seconds | MB received | Tablet's CPU, s | Tablet's disk writes, MB | Relay's CPU, s |
|---|---|---|---|---|---|---|
| 5 minutes, 5 Mbit/s | current | 5.3 (5.3 to 5.3) | 2.96 | 5.1 | 71 | 1.0 |
| | second | 19.9 (19.1 to 24.5) | 3.30 | 23.6 | 91 | 23.8 |
| 5 minutes, 20 Mbit/s | current | 3.4 (3.4 to 3.5) | 3.00 | 4.1 | 76 | 0.9 |
| | second | 10.0 (10.0 to 10.1) | 23.6 | 2.4 | 47 | 3.4 |
| The same, `--cut-every 3s` | current | 4.1 (4.0 to 4.1) | 3.55 | 4.5 | 71 | 1.1 |
| | second | 11.2 (11.1 to 11.2) | 24.0 | 2.9 | 51 | 4.0 |
| 5 minutes, 100 Mbit/s | current | 3.8 (3.4 to 3.9) | 3.01 | 4.6 | 70 | 1.0 |
| | second | 2.8 (2.6 to 3.0) | 23.2 | 1.5 | 41 | 2.3 |
| 1 hour, 20 Mbit/s, by snapshot | current | 21.1 (20.4 to 21.1) | 26.0 | 29.7 | 952 | 21.9 |
| | second | 17.6 (17.5 to 17.6) | 28.7 | 14.4 | 251 | 22.8 |

The tablet's peak RSS is 83 to 88 MiB, against 80 to 92 before, and no block arrived twice. Three results are **worse** than in the second release:

- An hour away takes 20% longer, with twice the tablet's CPU time and 3.8 times its disk writes. These runs were not profiled. The likely cause is that a tablet
  must [copy its delayed values](value-cache.md#when-a-value-is-copied-into-key-order) before it installs a snapshot.
- Five minutes away at 100 Mbit/s takes a second longer, for an eighth of the bytes.
- At 20 and 100 Mbit/s, five minutes away cost the tablet 1.6 to 3 times the CPU time and 1.4 to 1.7 times the disk writes, since it now receives edits there too.

Twenty tablets return together with `--tablets 20 --away 1m,2m,5m,10m --mbit 5`, and share 28 vCPUs. Each row is the slowest of five.
The relay uses 4.4 s of CPU time for all of them, against 63 s in the second release.

| Away | Current: seconds | MB | Second release: seconds | MB |
|---|---|---|---|---|
| 1 minute | 3.9 (3.9 to 4.2) | 0.75 | 9.0 (9.0 to 9.2) | 5.29 |
| 2 minutes | 5.4 (5.2 to 5.6) | 1.32 | 17.4 (17.3 to 17.4) | 10.5 |
| 5 minutes | 7.8 (7.8 to 8.4) | 2.94 | 42.5 (42.5 to 42.6) | 26.2 |
| 10 minutes | 12.5 (12.1 to 12.8) | 5.86 | 74.6 (72.9 to 80.8) | 41.3 |

The full size, the default of `orders`, has 14.8 million writes and 2 million keys. These are single runs on A under other load.

| Away, link | Version | Seconds | MB received | Tablet's CPU, s | Tablet's disk writes, MB | Relay's CPU, s |
|---|---|---|---|---|---|---|
| 5 minutes, 5 Mbit/s | current | 5.6 | 2.93 | 6.1 | 72 | 2.9 |
| | second | 41.9 | 21.36 | 8.1 | 54 | 21.2 |
| 5 minutes, 20 Mbit/s | current | 6.2 | 2.94 | 7.2 | 71 | 5.8 |
| | second | 10.2 | 23.70 | 3.4 | 48 | 4.6 |
| 1 hour, 5 Mbit/s | current | 71.3 | 26.87 | 53.7 | 1,686 | 52.9 |
| | second | 60.7 | 28.71 | 28.0 | 306 | 42.9 |
| 1 hour, 20 Mbit/s | current | 27.9 | 26.52 | 40.5 | 1,174 | 33.1 |
| | second | 27.0 | 31.03 | 17.1 | 256 | 30.4 |

With `--writes 700000 --away empty`, in [single runs](state-encoding.md#always-compact-and-resumed-after-a-cut) under other load, an empty tablet receives 75 MB, in 32 s at 20 Mbit/s and 13.5 s at 100.
Cuts every 3 s add 2% to those bytes. The current version has no figures for 12 hours away, for an empty tablet at full size, or for 67 tablets together.

### Cellular data and flash writes

Every tablet receives every write. These costs per live write are from single runs of `orders --live` during development, on A under other load.

| Measure | Measured at | Current | Before |
|---|---|---|---|
| [TCP payload to the tablet](edit-coder.md#columns-against-context-mixing), with TLS | 250 writes/s for 60 s | 42.9 B | 40.9 B |
| [Written to the tablet's disk](value-cache.md#results) | 250 writes/s for 150 s, which seldom includes a compaction | 1.3 kB | 4.5 to 6.1 kB in 90 s |
| | 2,000 writes/s for 100 s, the better guide to wear | 3.0 kB | |
| The tablet's CPU time | 250 writes/s for 150 s | 227 µs | 422 to 473 µs in 90 s |

The totals for 30 days are **computed** from 42.9 B and from 1.3 to 3.0 kB per write. They omit TCP/IP headers, retransmissions, uploads and catch-ups.
The rates of 5 and 50 writes/s were not measured. A pack has fewer writes at those rates, so each write costs more and their rows are lower bounds.

| The fleet's rate | Writes | Cellular data | Flash writes |
|---|---|---|---|
| 5 writes/s | 13 million | at least 0.56 GB | at least 17 to 39 GB |
| 50 writes/s | 130 million | at least 5.6 GB | at least 170 to 390 GB |
| 250 writes/s for 8 hours a day | 216 million | 9.3 GB | 280 to 650 GB |
| 250 writes/s | 648 million | 28 GB | 840 to 1,900 GB |

## Real links

`go -C bench run . links` runs the kernel's TCP on both ends of a [packet-level link](../bench/README.md#packet-level-links) of 20 Mbit/s and 100 ms,
with CUBIC as the system's default. A ready tablet restarts and fetches a chain of 200,000 writes, 12.8 MB, while it makes its own. Bare TCP
sends as many bytes with BBR. These figures are of the second release's sync protocol with blocks of format 1, on idle machines with 4 vCPUs. The first four links have five runs.
With format 2, three runs of those four took 1.02, 1.02, 1.04 and 1.04 times as long as bare TCP.

| `--link` | dagkv, s | Over bare TCP | First release | Upload over bare TCP | Own write to the relay, p99 |
|---|---|---|---|---|---|
| `clean` | 6.0 (6.0 to 6.1) | 1.02 | 1.06 | 1.03 | 0.28 s |
| `loss=1%` | 6.3 (6.1 to 6.5) | 1.03 | 12.8 | 1.02 | 0.32 s |
| `loss=3%` | 6.6 (6.3 to 7.9) | 1.04 | 26.3 | 1.09 | 0.48 s |
| `jitter=200ms` | 7.7 (7.6 to 7.9) | 1.05 | 1.59 | 1.08 | 0.59 s |
| `loss=2%+burst=10+jitter=100ms` | 6.9 (6.7 to 8.2) | 1.01 | | | 0.72 s |
| `rtt=600ms+loss=1%+mbit=10` | 20.0 (19.5 to 22.4) | 1.11 | | | 2.0 s |

The traces are recordings of U.S. cellular networks by Winstein, Sivaraman and Balakrishnan, from Mahimahi. Only Verizon's was used for tuning.

| Trace and offset | Writes | dagkv, s | Over bare TCP | First release | Own write, p99 |
|---|---|---|---|---|---|
| Verizon-LTE-short | 100,000 | 8.0 | 1.03 | 1.10 | 0.29 s |
| ATT-LTE-driving-2016, at 0 and 60 s | 100,000 | 14.0, 13.8 | 1.05, 1.00 | 1.04, 0.97 | 2.2 s, 0.25 s |
| The same at 30 s, with 1% loss | 100,000 | 17.3 | 1.01 | | 0.45 s |
| The same at 0 s, `--upload` | 50,000 | 7.8 | 0.80 | 1.14 | |
| TMobile-UMTS-driving, at 100 and 500 s | 30,000 | 7.1, 16.3 | 1.01, 0.92 | 0.99, 0.88 | 1.7 s, 0.68 s |

An empty tablet's catch-up of the same size, in seconds. The left half is two real machines with an MTU of 1,500, joined by a tunnel that adds the same
conditions, with CUBIC on the relay's route. The right half is `compare --shape chain` on a busy machine; NATS uses the system's CUBIC.

| Link | Two machines: dagkv | Bare TCP | First release | Emulated: dagkv | NATS fastest |
|---|---|---|---|---|---|
| Clean | | | | 6.1 | 10.5 |
| 1% loss | 6.6 (6.3 to 6.8) | 6.2 | 80 | 6.4 | 131 |
| 3% loss | 7.1 (6.6 to 8.5) | 6.4 (6.3 to 8.3) | | | |
| 200 ms of jitter | 7.8 (7.7 to 8.1) | 7.6 | 17.4 | 7.7 | 18.0 |

Very slow links, with `--alone`, on a busy machine. No block arrived twice. Connections include the dials that time out.

| Link | Writes | dagkv, s | Bare TCP, s | Connections |
|---|---|---|---|---|
| `mbit=0.016`, down and up | 1,000 | 44, 44 | 44, 44 | 1 |
| `mbit=1+rtt=5.5s`, down and up | 5,000 | 72, 66 | 64, 63 | up to 4 |
| `mbit=0.256+queue=256000 --upload --competitor 40s`, a queue of 8 s; nine runs | 2,000 | 126 (91 to 142) | 81 | 4 or 5 |

What a catch-up costs meanwhile, as medians, with the first release in parentheses:

| Link | Another app's request | Write until the relay confirms it | A CUBIC download beside it |
|---|---|---|---|
| `clean` | 109 ms (173) | 0.29 s (0.40) | 10.8 Mbit/s (16.6, for 3.5 times as long) |
| `mbit=2` | 170 ms (222) | 0.85 s (0.39) | |
| The same, `--split`, with a queue of 50 kB | 259 ms (188) | 1.0 s (0.39) | |
| The same, `--no-bbr`, with a queue of 2 MB | 457 ms (201) | 1.1 s (0.37) | |
| Verizon-LTE-short | 294 ms (179) | 0.77 s (0.39) | |

A sender without BBR gets about 1.3 Mbit/s at 1% loss, as the first release did. On loopback, 1M writes take 1.5 to 2.6 s, directly or through nginx or
tinyproxy. `wss://` adds 0.8% to their bytes, and 72 B to the 150 B that a tablet sends for one confirmed write. [The journal](real-links.md) has the alternatives.
