# A tablet's failover on flaky links

## Problem

On 1,000 nodes whose links stall for 4 s, are cut and go silent, a tablet's failover from a killed or paused relay took 28 and 37 s at p99 at 2bb644c, against 1 and 3 s at p50. The target is 8 s.
The report measures from the fault until the tablet shows a write that was sent after it.

## Where the time went

My first guess was a standby that had died unnoticed, or a doubled timeout. Both were wrong. Split by fault, the records of two runs on 27 machines show this, in seconds:

| Faults | aa938e12: p50; p99; slowest | ca76bc4a, with the changes below and those for returning tablets |
|---|---|---|
| Kills before 300 tablets return | 1.4; 5.4; 6.3 | 1.0; 5.0; 6.5 |
| Pauses before that | 3.1; 7.3; 8.2 | 2.2; 6.1; 6.3 |
| 10 and 25 s after the return | 19 to 23; the slowest 93 | 9.6 to 9.8; the slowest 23 |
| 45 and 50 s after it | 18 to 31; the slowest 86 | 0.9 to 1.9; the slowest 7.5 |
| All kills; all pauses, at p99 | 70; 74 | 12.6; 19.0 |

Every failover above 8.3 s came at or after the return. A write that follows the fault is behind the tablet's backlog, so the figure then measures that backlog.
Two fleets of 106 nodes that saturated 4 cores showed 38 to 44 s without any return: connected tablets received no pack for many seconds. That too was the relays' serving of catch-ups, and no detection.

The rest of the tail is a sum. A tablet needed 3 s to leave a paused relay, and one in twenty meets a stall in that time, which adds 4 s.
Its standby had answered the ping after 0.7 s, so it knew by then that its link worked. And a tablet whose connections had all gone silent dialled no spare relay while any first dial was open, which lasts 10 s at a paused relay.

## Options

The simulator ran 8 relays and 64 tablets at 42 writes/s for 200 s, with those link faults, a kill every 12.5 s and a pause every 17.5 s. A local test added those faults and the measurement.
Each row has four seeds that were not used to find the causes, and about 310 failovers after a pause.

| Cumulative change | Pause: p50; p90; p99; slowest | Kill: p99 | Write to visible, p99 | Changes of source; dials |
|---|---|---|---|---|
| Before | 2.6; 4.2; 6.8; 11.1 | 4.5 | 4.45 | 1,088; 4,166 |
| **Leave a source that has not answered 0.6 s and a round trip after a standby with more blocks** | 1.8; 2.6; 6.0; 7.6 | 4.5 | 4.37 | 1,066; 4,141 |
| **A spare dial does not wait over 1 s for a relay that has accepted** | 1.7; 2.7; 5.7; 8.0 | 4.5 | 4.30 | 1,080; 4,157 |

The second change's gain is within the noise of these runs. It removes a wait of 2.7 s that a trace of real processes showed. The stalls alone make the p99 to visibility 3.83 s.

The first change is a verdict of the lag detector, so the relay is replaced, and the limit doubles with each change as in a fleet that is busy everywhere.
Its first version also applied during a catch-up. A snapshot on a slow link then left its faster sender, which `TestDownloadReturnsToTheFasterSenderAndStaysThere` caught. It now needs a live stream.

| Not built | Reason |
|---|---|
| More frequent pings of the standby | A drop silences both connections, and the pause of the stream already pings both within 0.6 s. They would cost bytes. |
| A shorter `FailoverTimeout` | It cannot tell a stalled link from a paused relay, so more stalls would change the source. |
| A second handshake with an overdue relay, if there is no spare one | A ping may only wait behind an upload, and the handshake would then close a working connection. A tablet that knows only two relays still waits for the ordinary timeouts after a drop. |

## Real processes

Six relays and 60 tablets wrote 40 times a second for 150 s, with a kill every 15 s and a pause every 21 s. Both builds ran at once on 4 cores, with three seeds. All runs passed the checker.

| Seconds | Before | After |
|---|---|---|
| Pause, p50 | 3.05, 2.86, 3.18 | 1.91, 1.94, 1.95 |
| Pause, the slowest of 61 to 90 | 7.3, 6.2, 8.5 | 6.5, 6.3, 6.0 |
| Kill, the slowest of 82 to 122 | 6.2, 4.5, 4.5 | 4.8, 4.2, 5.0 |
| Write to visible, p99 | 4.3, 4.8, 4.5 | 4.3, 5.1, 4.5 |
| A tablet's bytes per second, p50 | 8,075, 8,184, 8,317 | 8,050, 8,410, 8,231 |

No tablet received over 1.0001 copies of a block. Three runs of each build used packet-level links, with up to 3% loss in bursts and then stalls of 2 s.
During those stalls the sources changed 2, 2 and 3 times before, and 1, 0 and 2 times after. The p99 to visibility was 2.6, 2.1 and 2.2 s before, and 3.3, 2.1 and 2.2 s after. The 3.3 s were not traced.

## What stands in the way

During a return, the failover cannot be shorter than the tablet's lag. At other times the p99 is a detection of 2 s and one stall. The slowest traces have two stalls, or a stall and a drop.

A tablet that has been offline for over 2 minutes dials in rounds, which are 15 to 20 s apart after 200 s. That fits the 6.1 s at p50 and 16.7 s at p99 until its writes reach a relay. Shorter rounds would wake its radio more often,
and an app that calls `NotifyNetworkChanged` does not wait for them. They are unchanged.
