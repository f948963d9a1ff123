# A tablet's catch-up by layers

**Problem.** Both ends encoded every key for every catch-up. An hour away cost the tablet 29 s of CPU time and 1 GB of flash writes, and the relay 27 s.
[Layers](../docs/layers.md) remove that work. This entry covers how a tablet gets and merges them. A first implementation showed two faults: five minutes away took 3.0 s at best, of which a third was round trips,
and the executable model lost a conflict in 9 of 300 seeds with clones.

## What a layer says about superseded versions

A merge may remove a version that the other side lacks and counts. After a clone, that count can stand for another block, so the merge also needs the version's name, except below the key's floor. The guarantee is exact for the newest 16 overwrites of a key.

| Option | Bytes per overwrite | Result |
|---|---|---|
| Full names, as in a download by key ranges | 7 | Exact. An estimated fifth more bytes, and one index row for each name. |
| No names. The tablet lists its unproven versions, and the relay answers. The key's floor is its greatest omitted name. | 0 | The installation is exact, and needs a round trip. But the tablet then has a floor without names. A later merge with another tablet drops a clone's conflict after one overwrite, which the model rejects. |
| No names and no floor | 0 | That later merge revives overwritten versions as conflicts, without any fault. |
| Only the time of each name | 3 | Both copies of a clone write "the previous time plus one" if their clocks lag, so collisions are common exactly where names matter. |
| **16 bits of the hash, valid only with a count of the dot** | 2 | Exact without a fork, whatever collides. After one, 1 in 65,536 for each short name. No round trip. |

No rule without bytes can be exact. Take a tablet that has installed a layer, and a neighbour with a version whose dot it counts. The tablet's bytes are the same whether that version was overwritten or came from a clone. Only information about that version tells the two apart.

Short names have no time, so they cannot be ordered. Each layer's short names of a key form a group below the key's greatest version, and a group turns into a floor only as a whole.
The merges of layers count short names towards the 16, since their groups are disjoint. A store does not, since the groups of two peers may overlap.
A version without a dot matches no short name. The store asks its peers about it instead, as it does below a floor.

## The exchange

| Question | Chosen | Rejected |
|---|---|---|
| Who chooses? | The relay, inside the fetch, where it has just found the first block that the tablet lacks. The offer is its first reply. | A catalog on the tablet costs a round trip, or kilobytes on every connection. |
| The starting cut | The first one after the tablet's position. The blocks up to it fill the round trip of the file requests. | The last one before it: each key that the tablet has received since then lacks its base. |
| Which local heads does the last cut have? | The context says so, and the offer lists the tablet's tips that the relay lacks by hash. | A question to the relay is a round trip. The context alone dropped a clone's head, whose block the relay then never got. |
| Overlap of download and merge | All files advance at the same pace, and one pass follows them. | One installation for each layer repeats the hot keys, and pays the switch and a hole up to 18 times. The largest file last overlaps only that file's time. |
| Resumption | The offer is saved as it came. The store's heads say which layers are still needed. | A new offer after each restart may end in other layers, and the relay would need the tablet's partial files to choose well. |
| A missing base | A request for that version's value, which the relay reads from its state or its log. It overlaps the pass. | The key's current versions from a pinned view would be ahead of the layers' context. |

The repair of a damaged layer file uses the same request.

## What the tests found

- **The model, 6 of 600 seeds.** A saved download by key ranges kept its comparison of the heads across an installation of layers, and then kept a head with a merged child. An installation now counts as a peer's merge.
- **The model, 1 of 600 seeds.** A builder that had pruned knew only a floor for a version that was live at the previous cut. The layer's context lacked that version's writer, so the tablet kept it. Such a cut now has the whole context.
- **Two tests of large values.** The first rule compared the layers only with the blocks between their cuts. With a builder that lagged, the blocks after the last cut took 7 MB where key ranges took 0.3 MB. The rule now counts them.
- **A wrong guess.** A failed plan first removed its files at once, and the status counted bytes that were not synced. The simulator's rule for snapshots forbids both: saved bytes stay until other state has merged.
- Deleting the search for bases made a first chunk four times as large, and a test of the choice of a sender then saw a second trial. The cause was older: the estimate of the rest rose with each chunk, until the sender's next report.
- **An independent review.** An offer of merged layers was repeated without a delay, 151 times in 30 s. A pause of 15 minutes lost the whole download, since a plan's newest layer expires first.
  The first remedy, a new offer after each expiry, made a new tablet with rare visits begin again for ever. So an offer may discard only a 16th of its size, and key ranges take over otherwise.
  A request for 1,000 missing values took 28 kB, and ended each connection of 4 kB before any upload. It now follows the connection's size.

- **A review.** The newest layers of a plan expire first, so a long download was refused as a whole; it now installs the layers before them. An offer of merged layers was repeated without end. A cut during the first blocks removed the files.
- **The simulator, 3 seeds.** A stored model or an installed layer counted as saved bytes of a plan, which then seemed to discard them.

## The timeline of five minutes

`bench orders --writes 1400000 --seed 71`, 20 Mbit/s and 100 ms, one run each. The machine had a load of 100 to 350 on 32 cores, so these times are upper bounds.

| Change | From the offer to the installation | In all |
|---|---|---|
| First version | 1.78 s | 3.0 s |
| File data bypasses the tablet's queue of packs, and the first window is 128 KiB | 1.67 s | 2.7 s |
| The relay sends files while the first blocks wait for credit | 1.61 s | 2.5 to 2.6 s |

The files take 1.06 s of that on the link. The start and three round trips precede the offer by 0.4 s, and the switch takes 0.1 s.
The 2,700 blocks after the last cut then take 0.6 s: a round trip, and cold reads of their bases. So the target of 2 s is missed, as are 1.2 s at 100 Mbit/s (2.5 s), 5 s at 5 Mbit/s (6.0 s) and 3 s on half a core (4.2 s).
The tablet's 2 s of CPU time are 0.9 s for the merge, half of it for reading the local keys, 0.8 s for the 6,000 blocks at both ends, and 0.2 s for loading the value cache.

Two changes were not built. A fetch of the last blocks before the switch would save about 0.2 s, but its packs must wait undecoded while the scheduler counts the fetch as drained.
Cuts every 1,024 blocks would remove about 3,000 of those blocks, for two more levels of merges and of copies to every relay.

One step of the scan that forgets names took 2.8 s on the goroutine that merges. It now waits while a plan is active, and for 5 s after a start.

An hour took 21.9 MB, 4.1 to 4.5 s of CPU time and 55 to 58 MB of writes: 12.5 s on half a core, and 11.7 s with a cut and a change of relay every 3 s.
With six empty tablets, the relay spent 2.7 ms per MB on files, against a target of 1.2: 1.2 ms in TLS and the socket, 0.6 ms on the requests, and 0.5 ms on opening a file for each range. A shared cache of open files was not built.

## Deleted

The shared chunks, their cache file, the search for bases and the edits of a download by key ranges: 600 lines, and up to 4 GiB of a relay's disk. A tablet without layers now gets whole values, 180 instead of 112 B per key after an hour away.
