# A memory budget for readers

## Problem

Each of these killed a tablet with a 256 MB cap: one read of a key with 1,000 versions of 64 KiB, the status page's conflict list for that key,
43 watchers that had stopped reading 1 MiB values, and 206 such scans. The server limited bodies and single values, but not what a stream holds, and
the Go API limited nothing. The target is 200 MiB of RSS under any use of the API.

| Holder | Size |
|---|---|
| A list of versions | All values, three times over HTTP |
| A watcher | A decoded pack of up to 8 MiB, and its current value |
| A scan | Its current value; one index block per overlapping run, each as large as a value; the memtables of its view |
| A stalled socket | Up to 4 MiB of the kernel's send queue |

## Options

[http-api.md](http-api.md) had rejected a budget for streams, because a stalled client would delay the others. That is true of a semaphore.

| Option | Verdict |
|---|---|
| A semaphore | Bounds memory, but a few stalled clients hold it until their 10-minute timeout, and one that trickles holds it for ever. Not built. |
| A short write timeout | Ends `dagkv scan \| less` on an idle node. Not built. |
| One pool for everything | A request would hold a lease for its response while it waits for one for the store, which can deadlock. Idle holders of one kind would exclude all others. Not built. |
| **Leases that are revoked only for a waiter**, in one pool per kind | Chosen: `internal/budget`. |

A pool samples its holders ten times per timeout, and only while a call waits, so the fast path reads no clock. Blocked time counts against
a client and bytes count for it, which also catches one that trickles.

| Holder | What a revocation does |
|---|---|
| An HTTP response or body | Expires the connection's deadline. |
| A scan's index blocks | Clones and closes its iterators. The view stays, and the next record costs a seek, so this is a 20 ms time slice and never an error. |
| A scan's memtables | Ends the scan with `ErrBusy`. Scans of one memtable share a lease, so it takes four generations of open scans. |

A watcher needs no lease in the store. It refers to its pack weakly, and each of the two watch slots keeps its last pack, so that a
collection between two events costs no decode. Over HTTP, a watcher that finds the budget exhausted drops its value, waits, and reads it again.

## What each change gains

The machine was shared, with a load average of up to 70 on 32 cores. Memory figures are single runs unless a range is given.

| Change | Without | With |
|---|---|---|
| Streamed versions: 1,000 × 64 KiB | Killed | 74 to 79 MiB |
| Weak packs: live heap of 30 watchers, each paused in its own pack of 3 MiB | 97 MB | Under the test's limit of 84 MB |
| Suspension: live heap of 96 paused scans, less their records | 74 MB | Under the test's limit of 50 MB |
| Weak packs and leases: 150 stalled watchers | Killed at 43 | 87 to 102 MiB |
| Suspension and leases: 1,000 stalled scans | Killed at 206 | 82 to 93 MiB |

Those fixed each case alone. Every kind of request at once, with 620 stalled clients and a relay that keeps writing, still missed the target:

| Step | Peak RSS, MiB |
|---|---|
| The changes above, built with cgo | 194, 202, 209 |
| A soft limit of 110 or 140 MiB instead of 68, not kept | 197, 217 |
| One import and one export instead of two, a shorter import queue, three log decodes at once | 187, 188; 194 on 8 cores |
| The same without cgo, as a release is built | 161, 165; 188 on 8 cores |

Before the third step the live heap reached 135 MB, of which two imports of 1 MiB values held 37. Alone and without cgo, each kind of request peaks at 87 to 111 MiB, of
which the catch-up before it reaches 83 to 87. `BenchmarkTabletMemory` repeats the mix with fewer distinct keys, and gave 150, 154 and 162 MiB.

## Wrong guesses

- The peak looked like the collector's CPU limiter letting garbage through, so a higher soft limit should have lowered it. It did not: the heap was live.
- One limit for all waiting requests let 768 idle watches exclude every batch and backup for ever, since an idle watch is never evicted.
  Requests that wait for a budget now have 256 slots of their own.
- The test of paused scans first passed without suspension. With cgo, Pebble allocates its blocks outside the Go heap.

## Cost

Three alternating runs of `BenchmarkCalls` on 2 cores, in ms. The differences are within the noise of that machine, which is far above 10%.

| Call | Before | After |
|---|---|---|
| Scan of 1,000 orders | 1.44, 1.31, 8.59 | 1.32, 1.28, 1.29 |
| Scan of 20,000 × 16 KiB | 353, 505, 513 | 417, 422, 385 |
| Scan of 400 × 1 MiB | 302, 362, 293 | 374, 290, 415 |
| Watch of 20,000 × 16 KiB, under a limit of 50 MiB, both builds at once | 954, 1,333, 786 | 1,027, 763, 1,309 |

A tablet now runs one import at a time. A scan behind hundreds of stalled ones waits about a second per 12 of them. Under the full mix the heap is above the
soft limit, so the collector runs continuously and large requests are slow; the slowest read of a small value took 0.8 s.
