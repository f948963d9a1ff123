# Contact rows in place of the upload barrier

## The problem

A wiped device must not serve until it again has what it had shown. Some of that may be only on a neighbour, on its way to a relay.
The upload barrier did not know which neighbour, so it waited until every upload that was in progress anywhere in the fleet had ended.
That inference was wrong in both directions, and each counterexample had added a mechanism: cutoffs, probes, gateway restarts, three kinds of limited rounds, provisional answers and shared heads.
Nine known faults were left. Two gave wrong answers: a gateway that restarted within a second of an upload's start, and a sixth gateway outage.
Seven were stalls: for example, an unrelated upload of 2 MB at 5 kB/s blocked every recovery in the fleet, and a cycle of probes blocked them for ever.

## The choice

Record the fact instead. Each tablet keeps a row with its unconfirmed sessions, and the row travels ahead of the blocks. [The architecture](../docs/architecture.md#contact-rows) has the rules.
An executable model of them had passed 40,000 seeds before this code was written. These options had lost there:

| Option | Why it lost |
|---|---|
| Rows that carry heads | They change with every push, and queue behind the blocks that they describe. |
| Removal by the holder alone | A tablet in storage would be awaited for ever. |
| Waiting until the relays are ready | Relays that are restored together wait for each other. |

## What the model did not cover

[Later fixes](row-faults.md) have changed the answers about entry numbers, disk images and failed saves.

| Question | Decision |
|---|---|
| Where does a relay keep 4,000 rows? | In its device table, not in the control file. A control file is written whole, four times, so each hello would have cost about 1 MB. The table is saved by record, is part of a backup, and already has gossip. A relay commits a tablet's rows to the log before that tablet's first block, which makes them durable in the right order without another fsync. |
| When is a new entry visible? | Only after its save. If it were sent first, a crash could reuse its number, and the join of the two copies would remove both entries. |
| What if the save fails? | The node removes the control file and goes on, since it may have the only copy of a write. The next start then draws an incarnation, and adds an entry for each known peer, as after an upgrade. |
| How does a tablet that never met a relay know that it has served? | Relays have no mark of it, so it would have counted as new, and ignored its own row. I noticed that only while writing the guarantee. A row now has a flag for it. |
| How do inner tablets of a site stop carrying rows? | In the model only a relay's own tablets drop them, and the others send them again on each connection. A flag "stored" now travels back down. |
| How does a question reach a holder behind a gateway? | A relay follows the entries from the holder to its gateways. Flooding all tablets would have woken every cellular link in the fleet every 15 s for one waiting device. |
| When are the answers voided? | The model voids them at each change, which with 60 first answers means up to 60 rounds. The code notes the change, and asks again once all have answered. |
| What about a disk image that reuses entry numbers? | When a tablet sees its own row with a higher counter, it adds the entries of its open sessions again. |

## What failed, and wrong guesses

- I first sent a bucket's rows with every repair of the device table. Under live load two relays' reports always differ by what is in flight, so they exchanged the same rows every second. A summary now has one digest of all rows.
- The question to a witness lists heads. With 750 heads it took 19 kB at the start of a connection that carried 10 kB. A list of over 128 heads now waits for both catch-ups, and an equal digest replaces it.
- I tried to save the second round of questions when every first answer is from a ready relay. An entry that only one relay knows can be removed between two first answers, and is then never seen. The second round stays.
  Its cost is that a relay which answered once and then went down must return.
- Saved heads of an empty store were an empty list, which the answer indexed. Six of 400 simulator seeds found that.

## Measurements

All are from the simulator, whose clock is exact, so one run suffices.

| Measurement | Result |
|---|---|
| Ten wiped tablets among 60 relays and 120 tablets that write 10 blocks a second, on links that stall for 4 s every 30 s, are cut every 20 s and drop every 60 s (`TestWipedTabletsRecoverAmongSixtyRelays`) | Ready after 0.5 to 1.1 s, and once after 3.9 s |
| 10 relays and 100 tablets on sound links, for 40 s of writes | No message about rows; 12 more bytes in each summary of the device table |
| The same with those faults, which make 20 connections a second: between tablets and relays | About 250 more bytes per connection |
| The same, between relays | The device table and the rows take 12.2 kB/s per relay, where the table alone took 4.8 kB/s |

The last figure grows with the connections per second of the whole fleet. Both relays of a tablet publish each change of its row, and both ends remove an entry. Those are the places to save if it ever matters.

## What changed for users

The wait for a holder has no timeout. The barrier gave a holder up after 15 s of absence or three refusals, and then served older values. A new device now needs a ready peer, where a recovering one's final answer used to suffice.
A tablet that has lost only its index used to wait for the relays that it had met. It now skips the wait once it has its exact heads, which it knows after a clean stop or a rebuild while it runs. After a kill that also leaves the index unable to open, it waits for every relay.
The design also wanted an entry for the author of a restored backup. That is left out: the author may be a renamed or retired device, and a recovery would wait for it for ever.
