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
