# Late branches, and the cost of a live write

The machine had a load average of over 200 on 32 cores throughout, so times are CPU times, and vary between runs.

## Late branches

In `late_branches_cost_extra_bytes`, five writers keep receiving but cannot upload for 40 s. Each of their blocks links the heads of its time. Those had left the stream's window of 2,048 hashes
when the branches arrived, and took 35 B each. A reader paid 29.0 B per block instead of 16.1, or 1.81 times as much.

| Option | Judgement |
|---|---|
| The receiver looks a parent up in its store, by a short prefix of its hash | Not built. It would work at any age and after a reconnection. But the memtable has no search by prefix, a pruned tablet lacks the hash, and a miss needs a new request. |
| The receiver looks it up by its dot | Not built. No index leads from a dot to a hash, and clones share dots. |
| A run of back references that never ends | Not built. A run ends at each pack that omits the tablet's own blocks, and compact packs have no back references. |
| **A window of 32,768 links from a relay to a tablet, and runs as differences** | 15.5 B per block against 15.8 in order, or 0.98 times as much. |

The two parts were measured together. By the format, a single parent at such a distance would take 3 or 4 B without the differences, and takes 1 B with them.

[overload.md](overload.md) had rejected a larger window for its megabytes per connection. But a sender only needs to recognize a link, so it now keeps a seeded fingerprint of 8 B and two 16-bit chain indexes.
That is 350 KiB for the long window, where the short one took 128 KiB, and 22 KiB for the short one. The tablet keeps 1.5 MiB. Other streams keep the short window, since a relay receives hundreds of them.

A branch that is more than 32,768 blocks late still costs 35 B per parent, and so does one whose parents the tablet received on an earlier connection.

## Edits in uploads

At a depot's rate, a tablet that was one of 12 writers paid about 70 B per write of the fleet more than a reader. That is 800 B for each of its own writes, half of it the whole value.

| Question | Choice |
|---|---|
| Which coder? | The relay's: the same editor, compact pack, reader of bases and request for a missing value. The new code selects the pushes and passes the dictionary between the two directions. |
| Which model? | The dictionary that the relay has used on this connection. A model that adapts per connection would take 1.4 MB for each tablet on the relay, and a single write without a model spells out its member names. |
| Who permits it? | Nobody. A relay sends a dictionary only for values that gain from edits, so a `Deltas` message in the other direction would add nothing. |
| What if the relay cannot restore a pack? | Only live pushes have edits, so the catch-up of the next connection has whole values. The tablet's position for that, `wholeValueEnd`, needs no counterpart. |
| What if the tablet's read of a base stalls? | The push has whole values after 200 ms, and later ones at once until that read returns. |

A decoder kept the model of its last pack, in case a segment went on. It now releases a model that started from a dictionary, and a relay accepts no other kind.

`bench live --training 40s --warm-up 15s`, with both builds at once, for 2 minutes on one seed. Every record of 16 nodes was as expected. Figures are bytes per write of the fleet.

| Tablet | Before | After |
|---|---|---|
| `full`, reader | 184 | 184 |
| `full`, one of 12 writers | 251 | 220 |
| `metered`, reader | 58 | 59 |
| `metered`, one of 12 writers | 126 | 97 |

Two more seeds ran together with the simulator on the same four cores, and gave 89 to 2,198 B in both builds. Those fleets were overloaded, and probably still had the backlog of the training.

**Both targets are missed**: 180 B in `full`, and 90 B in `metered`. This is what a writer still pays more than a reader in the first seed:

| Part, in `full` | B per write of the fleet |
|---|---|
| IP and TCP headers of 0.37 more packets: the upload, two confirmations, and acknowledgements | 19 |
| Payload up: TLS, the pack header, the edit, and each parent as a hash | 12 |
| Payload down: the confirmations, and its own block as a hash in the next push, less its own edit | 5 |

A reader's 184 B already exceed the target, and 129 of those are IP, TCP and TLS headers. So only fewer packets can reach it, which delays writes.
The parents' hashes take about 6 B of both modes, by the format. A stream could name them in the window of the opposite stream, but that may have moved on meanwhile, so a miss would need a new request.

A tablet gets no dictionary, and uploads whole values, if it is the only writer, or until its relay has trained one. That takes about half an hour at this rate, and is unchanged.
