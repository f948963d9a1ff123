# The baseline

Later versions are measured against the tag `baseline`, commit `5fb52201f8e7ad14c912a264c8db1066ce962554`. It is the
first commit with both the complete node and the benchmark.

```sh
go -C bench run . resume --repeats 2
```

An empty tablet with 2 cores and a 256 MB cap takes a chain of 2 million blocks over loopback. The link is cut every
2 s. The tablet gets a SIGKILL at a third of the history, and its relay dies at two thirds. The machine was a 32-core AMD
EPYC virtual machine with other work on it (load average 26 to 75), which explains the spread.

| | Run 1 | Run 2 |
|---|---|---|
| Catch-up | 13.13 s | 8.72 s |
| Writes/s | 152,321 | 229,283 |
| Cuts | 6 | 4 |
| Wire bytes per write (floor 69.6) | 67.5 | 67.4 |
| Blocks received or merged twice | 0 | 0 |
| Restart in mid-walk, to the first status | 291 ms | 135 ms |
| Restart after the catch-up, to the first read | 1,408 ms | 1,037 ms |
| Peak RSS | 84 MiB | 82 MiB |
| CPU time | 19.8 s | 12.7 s |
| Disk size | 318 MB | 311 MB |
| Bytes written | 452 MB | 439 MB |
| Scan of all keys over HTTP | 23.1 s | 24.1 s |
| Final state | identical | identical |

The restart after the catch-up misses its target of 1 s.

## Next to NATS

`go -C bench run . compare --shape chain --repeats 1`, one run each, in writes a second:

| Link | dagkv | NATS, default | NATS, fastest | Wire B/write, dagkv and NATS fastest |
|---|---|---|---|---|
| Loopback, 2M writes | 241,451 | | 228,274 | 64.4 and 113.8 |
| WAN, 200k writes | 36,210 | 19,697 | 20,978 | 64.6 and 110.2 |
| WAN cut every 3 s, 200k writes | 34,095 | 7,621 | 14,081 | 64.9 and 127.8 |

On loopback dagkv peaked at 82 MiB and NATS at 2,280 MiB. dagkv used 93% of the uncut WAN link.

## Snapshots hid the blocks

The first `resume --shape fleet` on this commit failed the benchmark's own check that each fault falls inside the
catch-up. `merged_blocks` went from under a third to the whole history in one step, at 43.5 B per write: the relay had
sent a snapshot of the 1 million live keys. The benchmarks have since turned snapshots off unless `--snapshots` is
given. To measure the baseline on a fleet-shaped history, run a later bench/ with `--dagkv` set to a checkout of the tag.

Measured that way, one run each, with 1 million keys on loopback and 100,000 on the WAN:

| Fleet-shaped history | dagkv, writes/s | Wire B/write (over floor) | NATS fastest, writes/s |
|---|---|---|---|
| `resume`, 2M writes | 105,788 | 79.0 (+10.4) | |
| Loopback, 2M writes | 124,503 | 76.6 (+8.0) | 275,768 |
| WAN, 200k writes | 31,101 | 76.2 (+8.0) | 38,039 |

NATS is ahead here. It keeps one revision per key, so it transfers half of these writes and no conflicts. `resume` ended
with no duplicate and the identical state, 96,552 conflicts included.
