# Failover from a slow root

## Problem

A write should reach every fault-free tablet within 5 s at p99 while the root is slow. With the [first judgement of upstreams](tree-stability.md), real machines measured 6.1 to 7.6 s
for a root throttled to 2% of a core, and 5.6 to 5.7 s for a stalled fsync. Over four root faults, one of 60 relays also received 1.07 copies of each block.

## Where the time went

The suspect was a tolerance that an earlier fault had doubled. Debug logs of real processes (10 and 40 relays, 250 writes/s, one machine) showed no relay with a doubled tolerance at the second fault.
They gave this timeline instead.

| Time after the fault | Event |
|---|---|
| 0 to 0.5 s | The standbys announce blocks that the root does not deliver. |
| 1.2 to 1.7 s | Most of those offers are 1 s old, and the second of confirmation starts. |
| 1.8 to 2.3 s | The first relays leave. The majority follows within 0.4 s, and the election takes 20 ms. |
| 0.2 to 0.4 s later | The relays have the backlog. |

Anything beyond about 3 s had one of the causes below. Each has a test that fails without its fix.

| Cause | Cost in the trace | Fix |
|---|---|---|
| A relay fetched from a standby that had already left the root. That restarted the root's stream, and with it the confirmation. | The majority came 1.8 s after the first vote. | A restarted stream counts as drained, and such a standby counts as part of the tree. After two votes the other relays skip the confirmation. |
| The outvoted root still had the best rank, so tablets of sound relays moved to it, to join the two trees. | One tablet was without its stream for 2.8 s. | A tablet does not join a root that its relay reports as outvoted. |
| That tablet's fetch from the slow root kept the lease, since it sent just enough not to stall. | 1.8 s of those 2.8 s | The upstream does not wait for the lease or the claims of a peer that is both lost and slow. |
| The root's own tablets waited for a standby's announcement of a lead. | Up to 1.4 s after the election | Tablets are told only the majority's result, and leave at once. |
| A relay stopped its new stream to fetch the old root's blocks. | 2.5 s in `fleetsim` | An avoided relay counts as slow, so the stream continues. |
| The new root began with a fetch from a standby, and refused its subscribers' claims meanwhile. | 0.2 s | No such fetch starts for 2 s after a node has left a slow upstream. |
| On a saturated machine, the new root was judged by the age of the backlog that it was collecting. | Half of the relays left it 1.5 s after the election. | A root is not judged in its first second. |

The duplicates went mostly to the slow root. It has the blocks that it failed to pass on, and it keeps the stream from a former subscriber that becomes its upstream, so the new tree pushed them all again.
Pushes to an avoided relay are now claimed first, and so is the catch-up of a relay that has left the upstream. A relay also pushes nothing to a former tree neighbour whose `Stop` is on its way.

## Options

`fleetsim -relays 12 -tablets 36 -rate 100 -duration 16s -discovery -slow 1`, in which the root takes 5 ms per action. The figures are the p99 from a write to the last sound replica.

| Option | Seed 1 | Seeds 2 and 3 | Outcome |
|---|---|---|---|
| Before | 5.3 s | 3.2, 3.2 s | |
| Only keep tablets from joining the outvoted root | 5.3 s | not run | Kept. This trace has no such move. |
| Also the fixes for relays and for the lease | 5.2 s | 3.2 s, not run | Kept. The root's last tablet decides the p99. |
| Also tablets follow the majority, once their standby has one new block | 4.4 s | 3.2, 3.2 s | A standby without writers has none. |
| That, and count an offer's age from the arrival of its announcement | 3.9 s | 3.2, 3.2 s | Rejected. The relays changed their upstreams 61 times instead of 42, and received up to 1.015 copies instead of 1.001. |
| **Tablets follow the majority at once** | 3.4 s | not run | Chosen. |
| A relay reports its own stalled fsync | | | Not built. It does nothing for a throttled root, and relays that share a slow disk would all avoid each other. |
| Pull from a standby while the upstream is under suspicion | | | Not built. Such fetches caused the first row of the table above, and duplicates. |

Three first versions were wrong. A tablet that still required one new block of its standby waited 1.4 s, probably because that relay had no writers.
Taking the lease from any lost peer gave a tablet a duplicate in a fault seed, because the relay that it avoided had recovered.
And a tablet that ignored an outvoted standby took 4.8 s to leave a second slow root, since its standby was the first one.

| Other faults, seed 1 | Before: p99; changes of upstream of tablets, relays | After |
|---|---|---|
| None | 0.5 s; 5, 0 | 0.5 s; 5, 0, before the last option |
| The root is paused | 2.9 s; 19, 14 | 2.8 s; 21, 16 |
| Its fsync stalls | 2.9 s; 20, 32 | 2.8 s; 21, 32 |
| All 12 relays take 5 ms per action | 7.6 s; 26, 35 | 7.3 s; 29, 19 |

## Real processes

These are single runs on 32 cores that other programs kept at a load of 35 to 45 before, and 90 to 205 after. The figures are the p99 to every replica.

| | Throttled | Stalled fsync | Most copies on a relay |
|---|---|---|---|
| 40 relays and 60 tablets for 37 s, before | 3.4 s | 4.3 s | 1.25 |
| The same, while tablets required one new block | 4.6 s | 3.0 s | 1.032 |
| The same, after | 2.9 s | 3.2 s | 1.036 |
| `root-faults`, while tablets required one new block | 3.4 s | 4.5 s | 1.015 |
| `root-faults`, after | 3.7 s | 4.7 s | 1.009 |

Three runs of intermediate versions, during which the machine was saturated, took 5.7 to 7.5 s for the throttled root and 3.1 to 8.6 s for the stalled fsync.

## Limits

With 10 relays the detection took about 2 s, and 3.3 s for a root that is only a little too slow. Among four relays, one without writers abstains, and the other two then start their confirmation only when it has voted.
That adds 1 s in a scripted test, and may explain the 4.7 s of `root-faults`.

One relay still receives about 300 blocks twice over two root faults, which exceeds 1.03 copies in a run of 37 s. It is the relay that became the root and was then stalled. The path of those blocks was not traced.

## The whole fleet

These are single runs on 60 machines. The times are the p99 until a write is visible on every replica with a sound link.

| Build and scenario | Sound links | Beside faulty links | Root killed, paused, throttled, stalled | The root's CPU time | Most copies on a relay |
|---|---|---|---|---|---|
| 240f2e4, `fleet-4060`, before this design | 1.5 s | 6.5 s | 1.3, 6.4, 4.6, 11.2 s | 80% | 1.043, which fails |
| dd23248, `fleet-4060` | 0.78 s | 1.1 s | 1.9, 5.7, 5.6, 7.7 s | 62% | 1.009 |
| 82d7f57, `fleet-2030-orders` | 2.2 s | 1.8 s | 2.3, 5.0, 4.4, 4.8 s | 68% | 1.007 |

The second build also spreads the tablets' checkpoints, which had caused the 6.5 s, and batches the root's pushes. The runs do not separate those changes from this one.
After the stalled fsync, tablets changed their source 1,653 times, against under 200 after each other fault. The next section traces that.
In the third run two machines were only about 20% idle, which may explain its first two figures.

## Where the whole fleet's seconds went

The record of the run of dd23248 has the time at which each node showed each trace write.

| Seconds after the fault | Paused | Throttled | Stalled fsync |
|---|---|---|---|
| The new root has a write from the first second | 3.0 | 3.0 | 3.3 |
| Half of the relays have it; all of them | 3.9; 4.6 | 3.4; 3.9 | 4.6; 7.3 |
| The last tablet has it | 5.7 | 5.1 | 8.1 |

So detection took 3 s. The second of confirmation began only when most standbys' offers were 1 s old, and the median standby announces about 0.7 s after the fault.
The catch-ups took 1 to 4 s more, during which the new root used an estimated 1.5 to 3 s of extra CPU time. After the stalled fsync, a fifth of the relays got their blocks 2 s after the others, and about five avoided the new root.
Tablets of most relays changed their source then, probably because their standby had finished its catch-up first. The last second is the backlog on the links of 1 Mbit/s.

`fleetsim` with free CPU time shows the detection, and catch-ups of only 0.4 s. It shows the rest once each action of every relay takes time. These runs used a local patch for that, which also gave a tenth of the tablets 300 ms and 1 Mbit/s.
They have 60 relays, 90 tablets and 150 writes/s, one seed per column. The figures are the longest time from a write to a tablet, and in parentheses the relays' changes of upstream.

| Cumulative change | 400 µs per action: paused | Throttled | Stalled fsync | 700 µs, which saturates the root: stalled fsync | Outcome |
|---|---|---|---|---|---|
| Before | 4.75 s (154) | 5.42 s (97) | 5.14 s (145) | 7.26 s (387) | |
| The oldest quarter of the offers confirms the lag | 3.76 s (154) | 4.11 s (68) | 4.08 s (208) | 6.48 s (445) | Kept. The backlog is a quarter smaller too. |
| No standby preempts a relay's catch-up for 4 s; a catch-up from a transient upstream is stopped at once | 3.61 s (154) | 4.54 s (138) | 4.38 s (259) | 6.81 s (356) | The stop was removed, since it only added messages. |
| An election doubles the tolerance of every node | | | | 6.73 s (292) | Kept. No relay votes against the new root any more. |
| **The same without that stop** | 3.71 s (154) | 4.11 s (68) | 4.24 s (208) | not run | Chosen. |

Only the first change shortens these runs. The pause of the standbys addresses the step of 2 s, which equals the penalty for a preempted upstream and appeared in the logs of starved real processes. The simulation has no such step.
The doubling is meant to prevent the tablets' changes of source. That effect has only a scripted test, since the simulated relays finish within a second of each other.

The first guess for the slow catch-ups was the retry of refused claims. At most a dozen relays retried at the final root in those traces, and the time grew with the cost of an action. In one profile of a real new root, a third of the time went to private packs and a quarter to plans. Sharing those packs was not built.
The cost of the doubling is that a second slow root within 10 s of an election is left after 4 s. These changes have not been run on the whole fleet.

On links that stall, 8.6 s is close to the floor: two stalls of 4 s and one ordinary delivery. The worst writes of `fleetsim -faulty` met several drops in a row, or a drop during the handshakes with all relays, which then wait 10 s. Nothing was changed for them.

## A root with one relay of writers

`root-faults` with 16 tablets still took 7.9 s for the throttled root, although `fleetsim` stayed below 3.7 s in 18 runs with 4 and 12 relays. A log of each relay's view of the others showed why.
Earlier faults had left all tablets on the root and on one other relay. Each remaining relay then saw one standby ahead, where it needed two, and counted the other as timely because that still merged the root's trickle.

| Change | Evidence by itself |
|---|---|
| Relays without new blocks do not count towards the two | Rejected. The throttled root still took 5.5 s, since a relay that merges a trickle has new blocks. |
| **One standby suffices if its lead exceeds 32 blocks and all that the relay has merged in 2 s, unless that is over 500** | The worst of six faults fell to 4.3 s. The last condition keeps an import on one relay from unseating the root. |
| **A tablet's unreplicated writes do not count in its comparison with a standby** | That 4.3 s was a tablet which left 1.2 s after the election, probably because its own writes made the standby seem slow. A scripted test fails without the change. |
| **A relay votes against an upstream that is silent for 2 s** | Four pauses took 2.9, 4.0, 2.9 and 2.7 s, against 2.7, 3.9, 3.7 and 3.1 s without it. A timeout had cast no vote, so the root's tablets waited for their own 3.5 s. |
| Relays announce to each other every 0.5 s | Rejected. Nine runs of `fleetsim` took 2.4 to 3.3 s, against 2.4 to 3.2 s. |

The next runs have 4 relays and 8 tablets at 250 writes/s, and six faults each. Both builds ran at once on 4 cores of a busy machine. The second has the first two changes that were kept. The figures are the p99 to every replica, in seconds.

| Fault | Before, three runs | After |
|---|---|---|
| Throttled, four times per run | 2.5 to 5.9, median 3.5 | 2.1 to 4.3, median 3.8 |
| Stalled fsync | 8.0, 8.8, 8.6 | 3.4, 3.7, 4.3 |
| Paused | 4.9, 4.5, 4.5 | 3.7, 4.2, 3.7 |

So the long tail is gone, but 4 of 18 faults still exceed 4 s, by up to 0.3 s. Detection takes 2.3 to 3.1 s of that, and a lower tolerance needs a test on the whole fleet, which I did not run.
In one run of each build a relay received 1.04 to 1.05 copies of each block over the six faults, against a limit of 1.03. In an earlier run that I traced, that was the throttled root.
At 4 writes/s a tablet needs 6.5 s to leave a relay whose disk has stalled, in a scripted test, since a lead of at most 32 blocks counts only after 5 s.

## A lower tolerance

`root-faults`, with 44 nodes, ran three times with each tolerance. Both fleets ran at once, each on 4 cores of its own and with its data in memory. All runs passed the checker. The figures are the p99 to every replica, in seconds.

| Fault | 2 s | 1.5 s |
|---|---|---|
| Killed | 1.1, 1.0, 1.0 | 1.3, 1.0, 1.1 |
| Paused | 2.7, 2.8, 2.9 | 2.2, 1.9, 2.0 |
| Throttled | 5.1, 3.6, 3.1 | 4.0, 3.2, 3.0 |
| Stalled fsync | 4.2, 3.6, 4.9 | 3.8, 7.9, 4.1 |

The lower tolerance gains about half a second, but it also had the worst run, and still exceeds 4 s twice. It leaves less slack for a busy fleet, and was not run on a whole one. So the tolerance stays at 2 s.

## The runs above 4 s

`fleetsim -relays 4 -tablets 40 -rate 250 -duration 16s -discovery -slow 1` has the fleet of `root-faults`. A local patch printed each node's view of its relays, and could throttle the previous root for 15 s, starting 25 s before the fault.
The first guess was that a single fault would show the slow cases. It does for a throttled root, but a stalled fsync exceeded 4 s only after such an earlier fault.

| Seconds after the fault | Throttled, seed 3: 4.3 s | Stalled fsync after an earlier fault, seed 5, with the first change below: 5.5 s |
|---|---|---|
| Detection: the first relay votes | 2.09 | 2.24 |
| The root passes on a burst of blocks, which restarts the others' confirmation | 2.5 to 2.8 | 2.3 |
| The second relay votes | 4.22 | 5.01 |
| Election: the relays have the new route | 4.23 | 5.03 |
| Fetch: the relays follow the new root | 4.37 | 5.10 |
| The old root's tablets leave it | Not traced | 6.4 and 7.2 in two traced ones, although their standbys had told them at 5.1 |
| Their writes reach the relays | | 7.3 and 7.9 |

So the election and the fetch take under 0.2 s together. The time went to two waits for a lag that others had already measured.

| Cause | Change |
|---|---|
| A relay needed two standbys with offers of 2 s. It had one, and the other's vote did not count. | A vote counts as an offer of 2 s. One vote and one late standby already sufficed if both lasted for a second. |
| The earlier fault had left some tablets with a doubled tolerance, so they waited 4 s despite the majority. | The majority's result moves a tablet at once, unless its standby is outvoted too, or the tablet has left that one. |

The figures are the p99 to the last replica in seconds, for seeds 1 to 12. Seeds 7 to 12 were not used to find the causes.

| Build | Throttled | Over 4 s | Stalled fsync after an earlier fault | Over 4 s |
|---|---|---|---|---|
| Before | 2.7 to 4.3 | 2 | 2.2 to 6.0 | 6 |
| Only the first change | 2.6 to 3.6 | 0 | 2.6 to 5.5, seeds 1 to 6 | 2 of 6 |
| **Both** | 2.6 to 3.6 | 0 | 2.2 to 3.6 | 0 |

In the second scenario the tablets changed their source 1,006 times instead of 868, and the relays 46 times instead of 55. A throttled root among 30 relays gave the same figures as before.
With all of 12 relays slow, two seeds had 59 and 74 changes of tablets and relays, against 60 and 72.

Two runs of `root-faults` with both changes passed the checker. They had 4 cores of a busy machine, which other programs also used, and their data in memory. The earlier build was not run beside them.

| Killed | Paused | Throttled | Stalled fsync |
|---|---|---|---|
| 0.9, 0.9 | 2.6, 2.8 | 3.5, 3.2 | 4.06, 3.3 |

So one of 8 faults still misses the target, and was not traced. The traces show two more causes that remain.
A former root has no writers, so the two other relays see only one standby ahead, and cannot vote before it does. And a tablet can move for load to a relay that is still outvoted, leave it at once, and so double its tolerance.
The simulated stall also lets a burst of blocks through about every 2.5 s, probably by a sync that it does not delay, which a real stall would not.
