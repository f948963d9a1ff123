# A tree that no stalled tablet or slow relay can disturb

## Problem

[Dissemination](dissemination.md) ends with a relay that stopped merging in `fleet-4060`, and guessed at its first checkpoint. That guess was wrong. The traces of a later run on 60 machines gave the cause:

1. A tablet guessed its relay's route from the relay's name, so that it could fetch a round trip earlier, and advertised the guess. For 22 of the 60 names that rank was better than any real one.
2. One tablet's link stalled for 4 s, which let the guess settle. All relays then followed a root that did not exist, through that tablet.
3. When the tablet withdrew it, the relays tried ever longer paths to it: 37,732 changes of upstream.
4. Each route message visited every session. One relay spent over a minute on stale routes, and merged nothing.

Smaller fleets showed two more faults. A relay that answers pings and merges or sends late kept its subtree. And sound relays stopped their stream from the root, all at once, to fetch that relay's blocks.

## Routes

The guess now stays local. That ends this incident, but any root that dies leaves the same kind of stale route.

| Option | Outcome |
|---|---|
| Hold-downs: refuse longer routes to a lost root for 1.5 s | The old design. A node whose queue of routes outlasts the hold-down brings the root back. |
| Also ignore routes through tablets, and through relays that are neighbours | A prototype took the p99 of `fleet-4060` from 77 s to 2.3 s. It helps only in a full mesh, and two groups of relays that a tablet joins took 5.4 s per write instead of 50 ms. |
| Periodic sequence numbers, as in DSDV | Not built. Each number would wake every idle tablet. |
| **Sequence numbers on request, with Babel's feasibility condition** | Chosen. It has no timer. |

`TestDeadRootDoesNotCirculate` kills the root of a random graph. Its neighbours notice within 1 s, and every tenth node takes 50 ms per route. The table has the range over the seeds, for the 60 s that follow.

| Graph, seeds | Hold-downs: changes of upstream | Longest time to one root | Sequence numbers: changes | Longest time |
|---|---|---|---|---|
| Full mesh of 40 relays, 2 | 776 to 924 | over 60 s | 58 to 146 | 1.0 s |
| 60 relays that each dial 3, 10 | 93 to 1,192 | 17.6 s | 97 to 236 | 2.2 s |
| 100 tablets that each dial 3, 10 | 877 to 21,197 | over 60 s | 118 to 428 | 2.7 s |
| 15 relays among 45 tablets, 10 | 6 to 327 | over 60 s | 14 to 122 | 6.1 s |

The hold-down is gone, and the wait before a route through a tablet fell from 4 s to 1.5 s, since it no longer has to outlast a dead root's connections. Four details differ from Babel:

- A request is a field of the route, not a message. It stays set until it is answered, so it needs no retry timer.
- A new number goes only to the peers that asked. Otherwise one tablet's flapping link would cost a message to each of 4,060 nodes.
- Numbers then differ between nodes, so a node also counts those of its standbys. Else each standby with a newer one would be a feasible route to a dead root.
- A route that joins two trees through a tablet always needs a new number. A relay that has just started knows nothing that could make a dead root infeasible.

A node keeps a feasibility distance for each root that it has followed. Two relays whose only connection ends every 3 s renew their ranks at each reconnect, and so filled that table with 256 roots.
A distance now expires 30 s after the node has left its root, unless a peer still advertises it. The renewal stays: a relay that has lost all other relays cannot tell whether they have gone on without it,
and with its old rank it would take the root from them at each reconnect.

With hold-downs, four of the ten mixed graphs never settled even before the root died, and neither did 4 of 100 seeds with random faults. The probable cause, which was not traced, is that two relays that had each entered
a tree through a tablet preferred each other. Routes are now ordered by root, tablets on the path, the relay at which they enter, and cost, so that every hop makes a route worse.

## Slow relays

| Signal | Outcome |
|---|---|
| Compare the block counts that two relays announce | The prototype. It misses a relay that merges on time and sends late, and a slow root, which has as many blocks as the others. |
| A relay watches its own fsync, and steps aside | The prototype. It covers one cause, and needs the slow relay to act. |
| A limit on the age of delivered writes | Not built. It needs agreeing clocks, and in a busy fleet everybody would move. |
| **Compare what the node has with what its standbys announce** | Chosen. It needs no new message, and does not depend on the cause. |

A tablet moves only to a standby with more blocks, because under a slow root every relay has blocks that the others lack. A relay moves only if most of its standbys have such blocks, because one slow standby always has.
At first that majority was of all standbys. Relays whose tablets write nothing then counted as satisfied, and a second slow root was left after 5.4 s. Now they abstain, and a neighbour that has left the upstream counts too.
Nothing tells a slow root from a fleet that is too busy for any root, except trying another. So each change doubles the tolerance. With every relay pushing only each 3 s, a node had 1 to 4 upstreams in two minutes, and 15 to 27 without the doubling.

`fleetsim -relays 12 -tablets 36 -rate 100 -duration 16s -discovery -slow 1`, seed 1. The relay is slow for 8 s. The figures are the p99 from a write to the last sound replica, each step including those before it.

| | Root paused | Its fsync stalls | Root takes 5 ms per action | Another relay takes 30 ms |
|---|---|---|---|---|
| No judgement | 4.4 s | 8.1 s | 7.7 s | 8.1 s |
| Nodes leave, and the root resigns when most relays have | 2.8 s | 4.6 s | 6.9 s | not run |
| Every relay follows the majority, and tells its tablets | 3.5 s | 2.9 s | 6.0 s | 2.7 s |
| The majority outlasts the slow root's connection | 3.5 s | 2.9 s | 4.0 s | 2.7 s |
| Idle relays abstain, on a later commit of the other packages | not run | 2.9 s | 5.3 s | 2.7 s |

The first design was wrong to rely on the slow root: its resignation waited in the same queue as everything else. It also left the root's fetches running, and each former subscriber sent it the new tree's blocks.
A paused root made that 1.17 copies per block over all relays. Now no live pack goes to an avoided relay, which gives 1.00. With all 12 relays short of CPU time, the p99 was 4.5 s with and without the judgement, and 5.2 s in the last row.

The hardest case is a root that is only a little too slow, as in the third column, and it can miss the target of 5 s. Its lag takes 3 s to reach the tolerance, and the relays then leave over another second.
An offer's age restarts whenever its blocks arrive, which understates a steady lag. The age of the oldest unmerged announcement would not, but would also react to bursts, and was not tried.

For a relay that stops altogether the time cannot fall much further: an announcement is up to 1 s old, and the tolerance must exceed the lag of a sound fleet in a burst. A second slow relay within 10 s is left after 4 s instead of 2 s.
That time was 30 s at first, which made a second slow root take 6.6 s in a scripted test.

`root-faults` kills, pauses, throttles and stalls the root of real processes, 26 s apart. Three runs on a busy machine, each on a later commit, gave these p99 to every replica:
0.5 s after the kill; 3.4, 3.4 and 2.9 s paused; 4.5, 4.7 and 3.6 s throttled; and 4.3, 5.8 and 6.4 s with a stalled fsync. The last misses the target.
With the stalled fsync as the only fault it was 2.7 s. The throttled root recovers 11 s earlier, so doubled tolerances were suspected. [Failover](failover.md) has the later traces and fixes.
With two relays, neither has a standby, so only the tablets judge.

## Connections

Behind a load balancer a tablet had one link, since it held one per address, and so no standby. It now dials an address again once two relays have advertised it. Trying that for every address
was rejected: when one of two relays is down, every tablet would repeat handshakes with the other.

The planner now runs in every seventh fault seed. Two of the first 400 such seeds found a fault: a tablet dropped its third relay although that one knew no other relay, and the two groups never met again.
A third showed that the simulator's byte limit let a quick redial overtake the bytes that it had counted.
