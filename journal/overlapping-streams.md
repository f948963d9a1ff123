# Streams that overlap on a tablet

## Problem

Three scenarios of real processes broke their limit on copies of each block, each in only some runs. Claims protect catch-ups from each other,
but a relay pushes to its tablets without claims, and a tablet uploads its own writes without them. Every case was a second stream beside one of those, or beside a stalled catch-up.

| Scenario and result | Cause | Change | Duplicates in the scripted test, before (0 after) |
|---|---|---|---|
| `audit-partitioned-disks`: 1,307 duplicates on a tablet, 1.054 copies | After a partition, an eastern relay joined the tree through the tablet. Only a fetch from a standby stopped the upstream, and this relay was a subscriber. | A catch-up with such a relay takes the lease, and stops the upstream. | 709 of 900, and 2,809 of 3,000 |
| The same run: 475 on another tablet | A fetch from a slow standby stopped no stream. The upstream had been quiet for 4 s, and both relays then got the same backlog. | A tablet whose tree is quiet stops its upstream for a slow standby too. | 521 of 900 |
| `snapshot-staged`: 1.105 copies on a relay | A returning tablet subscribed to the first relay to connect, although it avoided that relay. It moved a round trip later, and uploaded to both. | It assumes no route for an avoided relay. | 1,000 of 1,000 |
| `stalling-tablets`: 1.0208 copies on a tablet | Its own link stalled in a catch-up. It turned to a standby that was just as silent, and both sent their first pack when the link resumed. | The standby must have been responsive for a round trip plus 200 ms. | 189 of 6,000 |

The last two causes were read from debug logs. The first two were inferred from the status samples of the one run that failed, and then reproduced in `overlap_test.go`.
The first guess for the 1,307 blocks was a fetch from a standby. The samples show instead that the eastern relay had the tablet as its source.

The simulator allows a leaf tablet no duplicate where no link stalls. Four of 20,000 seeds broke that, all with a withheld block:

- Two fetched staged blocks from a slow standby. The restart that tells the upstream of them depended on the durable view, which did not have them yet. It now reads the tips.
- In one, a relay counted as slow before its first announcement, so another catch-up did not wait for its own.
- In one, a state merge made the tablet's tips known to a running plan. The plan took itself for exact, although no walk crosses the new hole.

## Options not taken

| Option | Why not |
|---|---|
| The relay claims its pushes to a tablet whose announcement says that a relay follows it | The duplicates arrived within a second of the subscription, so they would race with that announcement. Not built. |
| Stop a relay's upstream for every slow standby | All relays have that offer, and would wait for the slow relay together: see [tree stability](tree-stability.md). |
| Require only that the standby is responsive | It becomes so when the link resumes, up to a round trip before the stalled fetch delivers. |
| Take the standby's silence from the tree's liveness | The first version. That timeout grows with the round trip, and a handshake that met a stall has one of 4 s. One tablet still got 22 duplicates in `stalling-tablets`, and the scripted test 1,292. The scheduler now uses 1.5 s. |
| Close the preempted connection without counting its pack | The bytes have crossed the link all the same. |

## Costs and limits

- A tablet that can reach only relays which it avoids starts its fetch a round trip later.
- A tablet with a stalled catch-up turns to a peer that was silent only after it has heard that peer for a round trip and 200 ms, at most 1 s. Under load a standby announces every second, and nothing waits.
- A second stall of under 1.5 s is not seen as a silence, and can still repeat a first pack.
- In `snapshot-staged` the avoided relays are sound. The depot announces heads above a block that it withholds, so its neighbours see an offer that their upstream does not deliver, and avoid the upstream for 30 s. That is unchanged.

## A failover during a stall

The rule for `stalling-tablets` at first covered only standbys, so that a change of upstream never waited. Later runs gave 1.0192 and 1.0208 copies: the stall outlasted the failover timeout,
the tree moved as the link resumed, and both relays sent the same pack. The fear of a longer failover was unfounded. The wait applies only while another catch-up is open and the new upstream has itself been silent.

| Rule | Duplicates of 6,000 in `TestFailoverAfterAStallOfTheOwnLinkRepeatsNoPack` |
|---|---|
| Only a standby waits | 189 |
| **Every peer waits, until it has been heard for a round trip** | 0, also if the link stalls again after one message |

Elapsed time is no evidence, since the link may have stalled again. A quiet peer sends only a keepalive every 2 s, each of which ends a silence, so the tablet pings it at each check while it waits.
The ping is not a probe, whose timeout would close the upstream's connection within a stall of 4 s.

## Pushes between a tablet's two relays

With that rule, one of two runs of `stalling-tablets` failed on a relay instead: 69 duplicates, or 1.055 copies against a limit of 1.03. Its logs had no detail.
`fleetsim` with those links, which took a local patch, showed two paths. The 69 blocks are inferred to have taken one of them.

| Path | Change |
|---|---|
| A tablet has changed its upstream, and a stall delays that news. It pushes the new upstream's blocks to the previous one, which still follows it. | A tablet holds back its pushes to a relay that is a standby, as relays already did. |
| The previous upstream's last packs arrive after the change, and the tablet pushes them to the new one. | Those blocks are claimed first, however few they are. |

Each path repeats 24 of 24 blocks in `TestTabletDoesNotPushOneRelaysBlocksToTheOther` without its change. With 6 relays and 90 such tablets for 100 s, three seeds gave the relays 1.007 to 1.011 copies before, and 1.0000 after.
In those runs two tablets still received one pack twice, of 19 and 22 blocks. Both had turned from a new connection after a wait that was too short for its round trip, which they had not measured yet. A real connection has an estimate from its handshake, and a simulated one has none.

## Waits that only relays need to skip

Three of 20,000 later seeds gave a tablet duplicates without a stall. The scheduler's state at each action showed two causes. Both were waits that had been skipped to keep a slow relay from delaying the whole fleet.

| Cause | Change |
|---|---|
| In two seeds the new upstream's catch-up started while that of an avoided relay was still delivering. The first guess for one of them, an expired drain, was wrong. | A tablet drains the catch-up of a lost peer too, until it stalls or for 3 s. It still does not wait for a lost peer's live stream. |
| A fetch from a slow standby did not stop a busy upstream, which then got the same blocks from that standby. | A tablet always stops its upstream for a standby. Only relays keep the exception. |

A tablet's live stream can now pause for a slow standby's time slice and drain, about 5 s, but only for an offer that a busy tree has not delivered in 20 s.
`fleetsim -relays 12 -tablets 36 -rate 100 -duration 16s -discovery -slow 1` gave the same latencies before and after, for each of the three faults, with and without `-spare-root`. Its relay is slow for only 8 s.
