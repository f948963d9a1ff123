# One rule for leaving a slow sender

## Problem

The lease and the download each had trials of their own, with different thresholds and exceptions for tablets. The owner of claims had none, and neither had the wait for blocks that a pruned peer offers as state.
Five known-fault tests showed the gaps. In the worst, a relay at 20 kB/s kept a backlog for minutes that a tablet uploads in 12 s.

## The rule

A transfer moves to a peer with which its rest is expected to take under half the time. An unmeasured peer is assumed to deliver 1 MB/s, and what a peer lacks counts at the current sender's rate.

| Option | Verdict |
|---|---|
| Measure a peer with padding, beside the transfer | Not built. It costs cellular bytes, and both flows share the link that is in doubt. |
| Judge a lagging relay by the blocks that it lacks, as before | Counts cannot tell 3,000 small blocks from 320 that rewrite every key, and there is a test for each. The sender now reports the sizes of its newest 1, 2, 4 and more blocks. |
| Keep the rates by connection | Built first. Closing a slow connection then makes the peer untried again, so equal senders would alternate. Rates are kept by name. |
| A fixed cost of 10 s for a change | `TestSlowPeerIsLeft` failed, since its transfer had about 20 s left. The cost is one period of measurement. |
| Drain a replaced sender for 20 s in the middle of a large block, as before | 1.28 copies of a 90 kB value at 2 kB/s in two of three runs, since both senders then delivered its end. Closing at once gives 1.12 to 1.13 in four runs, and the old code 1.14 to 1.15. |
| One saved download for each divergent sender | Not built: twice the disk space. The delay of a takeover instead grows by 5 s at a time, so it stays just above the connections that were too short. A step of 10 s failed the set-up of `departed_sender_delays_state_merge`. |

Three wrong guesses showed only later:

- A trial that was interrupted counted as a rate of 0 for a minute. A slow relay interrupted the trial of a tablet, and `slow_relay_ends_fast_upload` stalled. Such a trial now counts for two periods, and a relay that was measured as slower interrupts nothing.
- The mean block size included the pack in flight, so one estimate was too high, and a relay took state that it did not need.
- The rule did not cover time slices. Two peers with different heads shared the lease equally, and a backlog of 24 s took 61 s. It takes 42 s now.

## Claims

With a rate to fall back on, a relay's claim can stop a tablet's upload of the same blocks. Before, both ran. The wait for the upload's drain is 1.5 s: after 1 s, 126 of 1,000 blocks still arrived twice.

| Duplicates | Before | After |
|---|---|---|
| A returning relay and a claimed upload, of 1,000 blocks | 754 | 0 |
| `one_more_block_repeats_claimed_upload`, copies | 1.61 | 1.00 |
| Two slow tablets and two relays, of 1,500 blocks | 1,248 | at most 150 |

The figures before are from the entries in `bugs/`. In three runs of the scenario `purges`, a relay had at most 1.0006 copies; the cause of its earlier 1.04 was never traced. The cost: a slow relay now interrupts a fast upload once, and `slow_relay_ends_fast_upload` converges in 22 s instead of 10.

Claims were then removed in two ways. "None" sends the blocks without asking. "Lease" makes every fetch that would claim wait for the lease. Each figure is one run.

| | Claims | None | Lease |
|---|---|---|---|
| 48 tests of the scheduler and of duplicates: failures | 0 | 15 | 1 |
| Their duplicates, for about 240,000 blocks | 738 | 45,525 | 608 |
| Simulator seeds 1 to 40: duplicates, of about 300,000 received blocks | 131 | 19,257 | 192 |
| Three cases with a limit of 1.1 copies | pass | 1.25, 1.61, 1.62 | pass |
| `fleetsim`, a killed relay and 12 faulty tablets: a relay's copies; p99 | 1.000; 4.1 s | 1.083; 4.3 s | 1.000; 4.1 s |
| `fleetsim`, a paused root: a relay's copies; the longest delay | 1.002; 3.1 s | 1.060; 3.1 s | 1.000; 3.8 s |

`fleetsim` had 6 relays, 60 tablets and 100 writes/s. **Claims stay.** Without a reservation, relays exceed their limits on copies. The lease alone comes closer than expected, and would remove about 200 lines.
But all three rows of `TestSlowUploadDelaysNoWriteBetweenRelays` fail with it: the writes between two relays wait over 2 s behind a slow tablet, even one with an unrelated backlog.

## Holes

A limit of 32 holes refused optional snapshots, and limited neither the heads of holes nor the holes of needed snapshots. A node that prunes by size now also prunes up to its oldest holes once their list takes 512 KiB.
That loses little, since a peer that is behind an unfilled hole needs state anyway. An earlier attempt proposed no prune; the likely cause is that `ReadPrefix` finds no prefix that ends with a hole. The new one reads the heads that the state merge recorded.
A relay that keeps all history cannot prune, so its list still has no limit. Keeping old holes on disk would change every walk, and is not built.

## Size

| Product code | Removed | Added |
|---|---|---|
| Lines | 515 | 657 |
| Duration constants | 8 | 4 |
| Thresholds of rates, ratios and block counts | 8 | 3 |

The aim was fewer lines, and there are 142 more. The budget of holes accounts for 42, and the new package for 145. The waits that keep a tablet's own writes from reaching two relays remain: they concern pushes, which no rate decides.

## Not done

Late branches still cost every tablet extra bytes (`late_branches_cost_extra_bytes`). By the code, their parents have left the stream's window of 2,048 hashes, and back references reach only blocks of the current run,
which starts after those parents were sent. A fix must let the receiver resolve older parents, from a longer history of the stream or from its index. [A longer window](live-path.md) has since done that.
