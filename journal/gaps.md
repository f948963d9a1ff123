# One rule for gaps and senders

## The problem

A node found out in four ways that it needed a peer's state: a fetch that ended at a hole, a query whether a missing block was in a hole, a block
that had been unreadable for a minute, and an inference for format 1 blocks. A standing subscription retried the gaps. Each way had its own timers,
and a design review and the simulator's failing seeds showed what fell between them:

| Failure | Cause |
|---|---|
| A line of 7 nodes converged in 69.5 s | Each hop waited 5 s for each hole. |
| A freed disk idled for 50 s | The backoff after a refusal reached the whole 60 s, and nothing reset it. |
| A node downloaded state for ever | It could not recognise a reported format 1 block in the hole that had replaced it. |
| A new relay served 128 of 1,506 blocks | One peer's unreadable block made another peer's target unreachable, before that peer had been asked. |
| A tablet stayed with a sender of 20 kB/s beside a fast one | Only a relay ever left a sender, and only a tablet. |

## The rule

A peer names the blocks that it has merged and cannot send. The node probes for them with backoff, and takes that peer's state if no peer delivers them in time.

| Option for the retry | Result |
|---|---|
| Repeat the fetch, as the review proposed | Not built. A walk cannot stop above a missing block, so each retry would walk 150,000 blocks on the sender. A fetch from a standby also restarts the upstream's stream. |
| Keep the subscription | It costs no traffic, but each peer polls its disk, and it cannot say why a block does not come. The other three ways existed to find that out. |
| A query by ID, whose answer gives the reason | Built. It goes only to peers whose heads are not merged, so a relay with a gap sends none to its 67 tablets. |

The grace period belongs to the block, not to the session. With the old rule, each new connection restarted the wait for an unreadable head.

The fetch now names the heads of the hole at which it ends. Other peers are then asked for exactly those blocks, where the old code guessed from their block counts.
One guess remains: a peer that is 4,096 blocks ahead and delivering delays the merge, since its blocks make the hole smaller.

| Option for a path of several nodes | Result |
|---|---|
| No wait unless a connected peer has the blocks | Not built: a relay in a failover would take a tablet's state, and then all its tablets would need state. |
| Skip the wait for any hole that came from a state merge | Not built: a tablet takes a snapshot without waiting when that is cheaper. |
| A node announces that it has waited | Built. A line of 7 relays converges within 19 s in its test, and did not before. |

## What a lasting gap costs

`deep-gap-error` has tablets that are connected to 20 relays, all of which withhold one block and refuse their state. One run each, on a loaded machine:

| Retry | A tablet's B/s in the first 20 s | Without a gap | From the block's return to convergence |
|---|---|---|---|
| Subscription | 121 | 162 | 1.3 s |
| Probes, and refusals retried from 0.4 s | 1,270 | 160 | 2.9 s |
| Probes, and refusals retried after 15 s with one probe before each | 551 | 122 | 4.8 s |

So probes are dearer than the subscription was, by about 20 B/s per link, and a block that returns is noticed up to 15 s later. No run started a walk while the gap lasted.

A download for an unreadable block does not stop the fetches. It used to, as every download on a tablet did, and each refusal then restarted the upstream's fetch with its walk: 8 times in two minutes.
A probe precedes each repeated request for state. Otherwise the request would win the race when the block returns, and leave a needless hole.
That was not enough: in one run of `deep-gap-error` the block returned between the probe and the request, and a tablet discarded 10 MB of state that the block had overtaken.
The request now names the unreadable blocks, and the sender refuses it if it can read them. A block that returns during a download still makes that download useless.

One run of `snapshot-staged` in five still had a useless download, which looked like that limit. Its logs and status samples suggested another cause, and a scripted test confirmed it: a cut lost the refusal, and the next connection repeated the request at once.
The names came from the session's reports, and the new session had none yet. They now belong to the request. The receiver also rejects a target that arrives after another peer has delivered the blocks.

## The waits

All are fractions of `backoff.ConvergenceTime`, and `TestWaitsFitTheConvergenceTime` adds up each path. The first choice for an unreadable block was 20 s, and that path then came to 57 s before any transfer. It is 15 s.
The simulator allowed two minutes for a lost block, and now allows one.

## A slow sender

The size of a download is not known in advance, and a tablet cannot tell whether its own link or the sender is slow. So it measures 10 s, tries each other peer once, and returns to one that was twice as fast.
The chunks already survived a change of sender. With a sender of 20 kB/s and a second relay without a limit, a tablet converged 10.5 s after that relay became reachable; before, it had not after 90 s.

The block scheduler tries another peer only below 64 kB/s. That would leave a snapshot of 40 MB on a sender of 100 kB/s for seven minutes, so the limit here is 4 Mbit/s, just under the slowest link that the documents assume.
The cost of these trials in a reconnect storm has not been measured.

## Equal heads on short connections

A fetch lists at most 256 tips. With 1,199 heads, two equal replicas filled each connection of 50 kB with the discovery of the rest, for ever. Such a fetch now carries the digest of all heads.
Replicas that differ still need the discovery, which resumes across connections.

## Wrong guesses

- The first test of the format 1 loop passed on the old code, four times over. Any peer that stores the block identifies it, so the loop needs a reporter that cannot verify the hole, and no other peer.
- The first test of the slow sender also passed on the old code: its link was so slow that the liveness check cut it.
