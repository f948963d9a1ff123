# Checking the promises from outside

## Problem

The promises concern what clients see while nodes fail. A checker that read blocks or reused the merge would share
the product's mistakes, so this one gets only requests, responses and status counters.

## Causality without the DAG

A block links all of its writer's heads. So a write depends on every write that its node had acknowledged or shown
before the request was sent. That order is a subset of the true one, which makes each reported violation real.

| Option | Result |
|---|---|
| Export the history and replay it | Not built: it checks the product against its own links. |
| A vector clock per write | Not built: 1,000 authors times 150,000 writes is 600 MB. |
| Each write stores a prefix length of its node's list of known writes; each replica keeps one cursor per author | Kept. The work per replica is linear in the record. |

Watching every key on 1,000 nodes would be 250,000 events/s, more work than the sync under test. Instead all nodes watch
a few trace keys a second. A trace depends on everything before it, so it still raises the minimum version of all earlier keys.

Three cases would give false alarms, and each has a unit test. A watch event can be overtaken by a later get, so it is
compared only with earlier events. A scan's own content binds that scan but not the reads that overlap it. A write without
a response may take effect at any later time.

## Replacing a disk

A wiped disk destroys unreplicated writes. Excusing them would also excuse real losses, so the harness waits for
`unreplicated_blocks` to reach 0 first and excuses nothing. That was not enough when the confirming peer lost its disk too.

| Option | Result |
|---|---|
| Schedule the replacements seconds apart | A stalled link delayed one by 2 s, onto another. |
| Wait until two peers hold the writes | Not built: it would no longer test that one confirmation means a durable copy. |
| A listener's replacement excludes all others, and each node waits for the confirmation of a new write | Kept. The lock is per machine, so `audit` has its replaced nodes on one. |

## What the checker missed

| Gap | Effect | Now |
|---|---|---|
| Received blocks were compared with the store's growth, which includes local writes | It reported 4,302 of 6,289 refetched blocks | Local writes are subtracted |
| An error without a status code was taken for a kill | A panic in a handler would have passed | It fails the run if that process was serving and the harness has not ended it |
| Readiness was sampled once a second | A shorter recovery would have passed | So does a 503 |

Only a node's last disk is sampled at rest, so on earlier disks a refetch counts only if the node reports it as a duplicate.

## Request options

| Option | Check | Alternative that was rejected |
|---|---|---|
| `?after=` | The named write joins the reader's minimum state for that read. Half of the reads name a random older write, which tablets have pruned. | Only recent writes: they never reach the horizon. |
| `If-Match` | Two writes race with one version. A node's own versions of a key increase, so their order is known although the requests overlap. | One write per version: a condition tested outside the commit lock would pass. |
| `?wait=relay` | It must not succeed on an offline tablet, and the harness destroys a tablet's disk right after a success. | Reading the key on every relay: they are on other machines, and later writes hide it. |

## Per-node links with discovery on

A proxy per configured peer misses the addresses that nodes discover, and a proxy per relay cannot tell who dialed. Network
namespaces or a user ID per node would tell, but need root. The harness advertises loopback proxies and finds the dialer
from the socket's inode (`sock_diag`) and `/proc/PID/fd`.

The first search went through the processes by recent activity. That was enough at 305 nodes. At 1,000 nodes with about 50
sstables open in each, the harness used 2 cores and its descriptors grew from 8,000 to 16,500 in 130 s. A connection whose
dialer had given up cost a search of every process, which delayed the next. Now waiting connections share a search, and
processes whose descriptor count has changed go first. The descriptors then stayed at 7,200, and an idle tablet's traffic
fell from 739 to 29 B/s, so most of that had come from the harness's slow accepts.

## Wrong guesses

- Polling `unreplicated_blocks` to time the upload after an outage gave 10 to 20 s. Under steady writes it is seldom 0.
  A trace written at the end of the outage replaced it.
- Failover was first timed to the next trace write whenever that came, and gave 42 s in an idle phase.
- An idle seed was taken to have no work left. Each start draws its compaction threshold, so most of 305 clones compacted
  the seed's runs, at 2 to 4 s of CPU each, and starved 8 cores for 160 s. `prepare` now restarts a large seed 12 times.

## A replaced disk without a relay

Without a relay no node knows every holder of a value, so a wiped peer catches up only with those in reach.

| Option | Verdict |
|---|---|
| Require all that the old disk showed | 2 of 12 runs of `audit-no-relay` failed on values that only the other side of a partition held. |
| Replace disks only while no other fault is active | Passed, and left the combination untested. |
| Forget all that the old disk showed | It would accept a node that serves before it has caught up with anyone. |
| **Excuse a write only if every node that had shown it was unreachable** | Kept. |

The holders are known from the record alone: their reads, watch events and own writes before the new process started, closed under
dependencies. The retained writes are an intersection of two gap-free histories, so the model stays gap-free. The node's later writes
no longer depend on the excused ones. An excused write must still reach every replica in the end. A fleet with a relay has no excuse.

## Does the checker fail?

| Defect | Reported as |
|---|---|
| A block above a gap is merged | A get lacks a version that a visible write depends on; the final states differ under equal heads. |
| A fetch resumes 20 blocks early | 10,030 blocks received, 20 of them again. |
| `?after=` and `?wait=relay` return at once | 79 of 384 checks of the options failed. |
| `If-Match` is tested only before the commit lock | 92 of 685 failed. |

## First findings

All runs were on one 32-core machine that other work also loaded, so their timings are upper bounds. None of the completed
runs, at 2 to 1,000 nodes, had a lost write, a gap or a read that went backwards.

| Scenario | Finding |
|---|---|
| `all-faults` | Two tablets got about 440 duplicates each, 1.027 copies, right after leaving a stalled source. With that connection closed on failover, the same scenario gave 1.000. |
| `no-relay-100` | Two peers at 1.020 and 1.024 copies. |
| `reconnect-storm-100` | Own writes reached a relay after 3.5 s at the median and 6.9 s at most. |
| `relay-failure-100` | Failover took up to 3.9 s after a kill and 9.2 s after a pause. |
