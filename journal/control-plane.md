# Bounding the control plane

## Problem

In a run of `fleet-4060`, a relay spent a minute on stale routes and merged nothing. Each route message visited every session, with a
`getsockopt` for each, under the replica's mutex: 58% of its CPU time. Reading the code for the same pattern found more of it.

- Each reconnect made three passes over all sessions, and each commit made up to three through the tick.
- The tick saved the device table. That needs the commit lock, which a checkpoint holds across four fsyncs, so keepalives stopped meanwhile.
- One goroutine both read the log for a fetch and wrote the control messages.

## What was built

| Change | Test |
|---|---|
| From 16 sessions on, a tick runs at most once per 50 µs and session. Reconnects use the same spacing as routes. | `TestWorkPerEventDoesNotGrowWithSessions`: at 1,000 events a second and 800 sessions, an event reads at most 120 link states. One pass reads 1,600. |
| The sockets are sampled once per check, before the mutex is taken. | The transport's test of queued acknowledgments |
| The part of the tick that commits has its own goroutine. | `TestKeepalivesContinueWhileTheDiskHangs` |
| A timer sends the queued control messages while a step of the sender takes over 400 ms. | The same, with a fetch |
| A timer sends bare keepalives while a tick takes over 400 ms. | The same, with an announcement |
| The simulator fails on any use of a file under the mutex, except a read of the index. | The defect `commit-under-mutex` |

Spacing the whole tick was chosen over a list of interested sessions for each duty. The duties keep changing, and each list would be one more state to keep right.
It adds up to 10 ms to a push on a relay with 200 sessions.

The simulator's check found two reads of the log under the mutex: the hints of a fetch, and the confirmation of a format 1 write. Both have moved.

## Lookups and log records

A probe in the simulator's disk listed 28 call paths that read under the mutex, in 100 seeds. All but two looked up a block or a count in the index: for offers, claims, gaps, lag, confirmations and readiness.

The first design for those was a lookup in the memtables, backed by a cache that another goroutine fills. Its first answer for an old block would be "absent", so readiness, claims and the crossing of gaps would each
have needed a third state. It was not built. Instead the lookups of normal operation precede the mutex, on the same goroutine. They are as exact as before, since the mutex never kept the store from changing.

| Use | Change | Test |
|---|---|---|
| Offers and lag | Each announcement keeps the result of its last lookup. That is renewed when it arrives, before each periodic check, and before a catch-up's end is handled. | `TestOffersAndClaimsReadTheIndexOutsideTheMutex` |
| Claims | The blocks are looked up, reserved under the mutex, and looked up again. The second lookup sees a block whose earlier claim was released in between. | The same |
| Log records | A queue of 4,096 records has a goroutine of its own. One handler covers every call, which a rule for the callers would not. | `TestBlockedLogHandlerDoesNotHoldTheMutex` |

The heads of a request for state, and the removal of an evicted partial block, have moved too.

## What was not built

These lookups remain under the mutex. Each needs an exact answer for a list that the same critical section builds.

- A node that is not ready looks up the heads of its targets.
- A node with a missing block, a reported gap or a peer's hole looks up those blocks, also for offers, lag and requests. With a hole it looks up the format 1 blocks that something waits for.
- A node that has refused a peer's inexact state looks up the heads of that state.

A lookup that found the index corrupt used to write and fsync the file `REBUILD` at once, also under the mutex. It now only records the damage in memory, and a goroutine of the store writes the file.
If the process crashes in between, the next run must find the damage again.

The tick still waits for its own lookups, outside the mutex. So a hung read of the index stops a node's pushes, and its peers then leave it because it delivers nothing. The watchdog sends its keepalives.
After a failed fsync the store closes a file under a lock for which the start of a fetch waits. A checkpoint still holds the commit lock across its fsyncs, which delays writes but no keepalive.

## Reproducing the collapse on one machine

`stalling-tablets` runs 60 relays. The false root needs a stall that begins within a round trip of a tablet's handshakes with two relays. Each row is caf0db8 on 8 cores.

| Links of the 60 faulty tablets | Runs with a false root | p99 to every sound replica |
|---|---|---|
| 100 ms, a stall after every 1 s, a cut every 3 s | At most 1 of 2 | 0.5 s, 0.7 s |
| 300 ms, a stall after every 1.5 s, a cut every 2 s | 0 of 1 | 0.5 s |
| 1 s, a stall after every 3 s, a cut every 5 s | 1 of 1 | 0.5 s |
| 600 ms, a stall after every 2 s, a cut every 3 s | 2 of 2 | 26 s, 1.0 s |
| **600 ms, a stall after every 2 s, and ten restarts a second** | 1 of 1, with 55,000 changes of source | 48 s |

Cuts were the wrong guess. A restart dials both relays at once, and so opens the window far more often.
