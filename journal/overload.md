# A relay under overload

## Problem

In `reconnect-storm-1000`, offline writes took 5 to 8 s to reach a relay, and the fleet needed up to 21 s to converge. A relay with
300 subscribers stayed 30 to 47 s behind when it was short of CPU time.

Both earlier explanations were wrong or incomplete. The storm was put down to saturated test machines, but they were 8 to 49% idle.
The lag was put down to subscribers that wait for the token, but the logs showed almost no exclusive fetch. Profiles showed one
cause for both: a relay that falls behind does more work per block, and so falls further behind.

| Feedback | Evidence | Change |
|---|---|---|
| Followers that miss different pushes each need a pack of their own | 50% of the starved relay's CPU time | A. Missed pushes go in aligned groups of a power of two, with the subscriber's own blocks |
| A node restarts a stream whose packs wait in its own queue | 313 restarts in one run | A. Queued packs count as progress |
| Each commit wakes every sender, and then waits for the mutex behind them | Over 300 goroutines waited for it | B. Pushes wait while eight peers' packs do |
| Plans and backlogs for tablets fill the run queue | 34% and 29% of the relays' CPU time in the storm | C. They share half of the cores |
| Every relay sees its own load rise first, and sheds tablets | 295 changes of source in 5 s | C. An excess must last 4 s |
| A plan that starts before the tablet's upload does not know its head, and reads the links of the whole backlog | Plans still took 27% after C | D. In a storm a catch-up waits for its upload |
| Relays take a busy root for a stalled one, fetch from each other, and restart its streams | All 14 did within 10 s | D. A late stream says that it is working |
| The dials that an outage held fail together, and then back off | A tenth of the tablets connected after 1.2 s | E. Backoff counts from the start of the dial |

## The storm

Single runs with debug logs, on virtual machines with 8 cores. A run takes 8 minutes on 128 cores, so the changes were measured in groups.
The last row also has unrelated changes to the store and to the healing of partitions.

| Changes | Machines | Own writes on a peer, p50 and p99 | Visible in the first 15 s, p50 | End of writes to convergence | Copies on the worst relay |
|---|---|---|---|---|---|
| None | 16 | 1.9 s, 8.0 s | 22 s | 20.9 s | 1.29 |
| A, C | 16 | 1.2 s, 5.2 s | 16 s | 11.6 s | 1.01 |
| A to D | 32 | 0.8 s, 2.2 s | 3.0 s | 0.4 s | 1.01 |
| **A to E** | 16 | 0.6 s, 1.1 s | 9.6 s | 9.6 s | 1.01 |

Only now are 16 machines the limit: they are 2 to 14% idle, and a later run converged in 12.3 s on them and in 0.5 s on 32.
On 16, about 190 tablets are still shed during the storm, and 160 fetch from a standby.

The delay before shedding has a price. In `TestTabletsSpreadOverRelays`, 700 tablets with one seed are spread over 60 relays after 27 s, where
1,000 took 9 s. With 1,000 that test no longer ends under a limit of 20,000 open files: handshakes time out, probably since all tablets now move at once.

## CPU starvation

The 305 nodes of `overlapping-heads`, with 1,000 keys and 50 writes/s, on one machine with 8 cores. Busy loops run for 30 s, and leave
a relay 8% of a core, where it used 20 to 35%. Each figure is one run's p99 from write to visible, in seconds, during those 30 s and in the next 10 s.

| Changes | Two relays, 200 loops | Two relays, 400 loops | One relay, 200 loops |
|---|---|---|---|
| None | 31 / 7.3, 29 / 6.2 | 38 / 17, 30 / 4.9 | 33 / 8.7, 33 / 7.4 |
| A | 18 / 5.7 | 24 / 5.7 | 25 / 6.9 |
| A to C | 3.8 / 0.5 | 27 / 6.7 | 19 / 5.6 |
| **A to D, then with E** | 2.4 / 0.2, 1.8 / 0.1, 3.7 / 0.1 | 25 / 5.2, 18 / 3.9, 24 / 4.6 | 2.5 / 0.1, 19 / 5.2, 18 / 4.5 |

The first column is the reported case. In the harsher two, the relay can miss its keepalives for 3 s, and then its subscribers reconnect
together. The lag ends within 6 s of the starvation.

In three of the twelve runs above the last row, a relay received 1.11, 1.99 and 1.13 copies of each block, nearly all of the duplicates in the 10 s in which the
tree formed again. None of the nine runs in the last row exceeded 1.1.

Sharing packs alone (A) was expected to be enough, since compression dominated the profile. It did little, because commits were
still starved. Keeping 64 live packs instead of 32 was part of A, and was undone without a visible loss. Considered and not built: a merge hook that
does not take the replica's mutex.
