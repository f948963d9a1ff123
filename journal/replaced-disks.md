# When may a replaced disk serve?

## Problem

A wiped or restored node served once it had merged the heads of the peers in reach. In 2 of 25 runs of `audit`, a tablet then
returned older values than before: it had shown blocks from one side of a partition, and caught up from a relay on the other.
`audit-partitioned-disks` provokes that, with over 2,000 violations in a run.

The disk remembers nothing, and the device may have been connected to any relay. No rule is both exact and available: one that
waits for every relay lets one closed depot stop all restores.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait for as many blocks as peers remember the device having | It was in place. The peers that know the number are on the other side too, and a count says nothing once both sides have written. |
| Wait only for the relays that the device was last connected to | A tablet fails over during the partition, where this side cannot see it. |
| Delay only while a relay is known to be lost | A silent loss takes up to 25 s to notice, and a slow link is no loss at all. |
| A barrier for every node that is not ready | A new tablet has shown nothing, and would wait whenever any of 60 relays had just failed. |
| A barrier for known devices, with a timeout | Kept. No backwards read in `audit-partitioned-disks` or `audit-random-disks`. |

## The barrier

A relay names its heads to a known device only after it has asked every other relay for theirs and merged them. Without a
fault, that costs a round trip between relays and the time for those heads to arrive.

- Relays tell each other which devices they have served, and save that. Each also saves the names of its relay peers, since it may restart within the partition.
- A barrier releases only the devices that asked before it started. The release outlives the connection, which can be shorter than a barrier.
- The device is told that it needs a relay. Otherwise it would take a neighbour's heads when its link to the relay drops.
- An emptied relay may reach only tablets, so they remember that it belongs to a fleet of several relays.
- The timeout is 5 minutes from the loss, which covers a reboot or a network change. That is a judgement, not a measurement. If each of 60 relays has
  one longer outage a day, about a fifth of all restores wait, for half of that time on average.

A first version never became ready from a relay that it reached late: the set of peers to wait for froze 5 s after the first
contact, even if that was a tablet. The simulator's check also found nothing in a build without the barrier, in 400 seeds. A tablet's
standby carries its blocks across nearly every random partition, so the simulator now cuts both together, and that build fails.

## Rolled-back images

Only a relay that had met the tablet could report its rollback, and a restarted tablet draws two of 60. Relays now share a
tablet's counter when its session ends, which every rollback includes. Asking all relays at each connection would be exact, but would
add a round trip between relays to every normal restart.

## Duplicates after a partition

The new scenarios showed relays receiving the other side's backlog two or three times. The first guess was an echo from the
subscribers. Equal counts on a root and its subscriber gave the cause: two relays of one side joined the other tree at two
nodes, and each of those pushed the backlog to the other. Tablets that change sides do the same.

| Option | Copies on the worst relay in `audit-random-disks` | In `audit-partitioned-disks` | Convergence in the former |
|---|---|---|---|
| Neither | 1.08, 1.09, 1.14 | 1.03, 1.04, 1.09 | 0.4 to 3.5 s |
| Wait 2 s for a connection to the root itself | 1.03, 1.03, 1.04 | 1.01, 1.05, 1.07 | 2.0 to 4.8 s |
| Ask before pushing a catch-up of 128 blocks by other authors | 1.01, 1.02, 1.04 | 1.01, 1.02, 1.02 | 6.4 to 6.7 s |
| Both. Kept. | 1.01, 1.01, 1.04 | 1.00, 1.02, 1.05 | 1.5 to 3.5 s |
