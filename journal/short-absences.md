# One tablet's return, after five minutes and after an hour

**Problem.** Five minutes away took 5 s against a target of 2.4, and was the worst case of [the whole fleet](where-the-time-goes.md). An hour away at 5 Mbit/s could miss the promised 60 s.

All runs are `bench orders` at 20 Mbit/s with a cut every 3 s, unless noted. *Small* is `--writes 1600000`, and *full* has 2 million keys. The machine's load was 70 to 270 on 32 cores, so times vary by half a second.

## The choice between blocks and layers

A trace of the relay's choice showed the cause. Between their cuts, 69,632 blocks took 2.48 MB, and their layers 2.49 MB, plus 0.21 MB for a model that the tablet lacked. So the blocks won, at three times the CPU time.

| Rule | Verdict |
|---|---|
| Leave the model out, since it is fetched once | Not built. The layers alone were also larger, by 0.5% in the small history and 6% in the full one. |
| Always offer layers from some number of blocks on | Not built. Edits of a few bytes would cost several times their blocks. |
| Measure the tablet's link and CPU | Not built. The offer is the first reply, before anything is measured. |
| **32 bytes for each block after the first 8,192, and at most half of the blocks' bytes** | Kept. 32 bytes take 50 µs at 5 Mbit/s, which is about what a replaced block saves. 8,192 blocks stand for the installation. |

| Small, 5 minutes, alternating | Time, s | Tablet's CPU, s | MB | Written, MB |
|---|---|---|---|---|
| Before | 5.5, 6.1, 6.6 | 6.3, 6.8, 6.8 | 3.3 to 3.8 | 84 |
| This rule, 37cd394e | 3.0, 2.9, 2.6 | 2.2, 1.7, 2.0 | 3.0 | 24 |
| And the first round trips, c9480df7 | 2.8, 3.1, 3.0 | 2.2, 3.0, 2.5 | 3.0 | 24 |

In one run each, two minutes away took 1.5 instead of 2.9 s of CPU time, and 1.40 instead of 1.31 MB. One minute still takes blocks.

A chain from the empty state was offered without a comparison with key ranges up to four times its largest layer. A builder that lagged thus sent 54 MB for a state of 42 MB, in `relay_loss_discards_download`. The comparison now starts at a third more than that layer. Its estimate has 192 samples, so it can still choose the layers.

## The first round trips

The model came first, but with the 32 KiB window of an attachment. And the relay sent no file while it encoded the blocks before the first cut.
In single traces, the time from the offer to the last byte of the files fell from 1.52 to 1.40 s. The table above does not show that gain, which is below its noise.

**A wrong guess.** I thought that the reply with the hash list collapsed the first window. In the simulated link of `internal/files`, keeping it gained 10 ms at 20 Mbit/s and lost 115 ms at 1 Mbit/s.
A first window of 256 KiB gained 70 ms. It was left out: it doubles the queue of a slow link, and real TCP would still be in its slow start.

## Timelines

In seconds from the start of the process. Each column is one run.

| | 5 minutes, full, bf481d48 | 1 hour, small, c7c848e6 |
|---|---|---|
| The dial | 0.09 | 0.08 |
| The offer, after three round trips | 0.40 | 0.40 |
| The first byte of a file | 0.52 | 0.51 |
| The last one | 1.72 | 11.6, with three cuts |
| The switch has ended | 1.79 | 11.83 |
| The first block after the last cut | 1.91 | 11.98, and then a cut |
| Current | 2.28 | 13.3 |

Each cut costs 0.31 s, which is the three round trips of TCP, TLS and the request. The window survives it.

| Full, with the tablet's other changes | Target, s | Runs, s |
|---|---|---|
| 5 minutes | 2.4 | 3.3 and 2.7 at c4d08415, with a load of 160; 2.4 and 2.3 at bf481d48, with 70 to 100 |
| 1 hour | 14 | 13.2 at c4d08415; 16.1 earlier, with a load of 240 |
| 1 hour on half a core, without cuts | 14 | 14.0 |
| 1 hour at 5 Mbit/s, without cuts | 50, and the dial | 42.5 |

## The wait for a dial

Rounds of dials were 15 to 20 s apart, which with those 42.5 s breaks the promise. The limit now falls to 10 s between 48 and 60 minutes offline, as the backlog grows.
From then on an offline tablet dials twice as often: 60 to 80 times in ten minutes. A limit of 10 s for every outage would have cost that in the short ones too, whose backlog leaves enough time.
A tablet that restarts during the outage [uses 10 s at once](bugs/restart-forgets-time-offline.md).

## Repeated layers are no waste

On 0.15 cores, a tablet took a second plan for one cut in 1.7 s, and then 3.6 s for about 2,700 blocks. So it should take layers again, and the rule stays.

## What stands in the way

- **The bytes.** An hour is 25 MB in eight or nine layers that repeat the busy keys, against 17.3 MB in the smallest encoding. One layer from each start would cost the root a merge, and every relay a copy, for each retained cut.
- **The last blocks** take 0.4 to 1 s, and 2.2 s on half a core. Their fetch starts a round trip after the switch. An earlier one would save 0.12 s, and must bypass the scheduler, so it was not built.
