# Documents

## Problem

A work order is one JSON value. When a dispatcher raised its priority while an offline technician completed it, the later put hid the other.
In a small app written against the API, 67 of 222 lines worked around that. Splitting an order into a key per editor avoids it, at the cost of more keys, and does not order statuses.

## Options

The byte counts come from a prototype that ran the product's encoders on the Orders workload, without TLS.
The failures come from 10,000 histories of a model of four replicas that exchange patches as blocks or state.

| Option | Live B/write | Snapshot B/key | Result |
|---|---|---|---|
| Whole values | 29.0 | 184 | Hides edits |
| **The whole document, with a stamp per patched member** | 30.7 | 201 | No failure |
| The same, with ties broken by version instead of value bytes | | | An earlier value returns in 139 histories |
| Each version lists only the members that it changed | | | Hides an edit in 9,996: a second offline edit supersedes the record of the first |
| A rank per operation | | | Hides an edit in all |
| A patch operation in the block | 47, without bases | 20 to 70 more, estimated | Needs a new block format, folds many versions per read, and loses its base to a concurrent delete |

Stamps change no block, message or merge, so no stored data needs a migration. `Get`, `Scan` and `Watch` do not merge: a losing version changes the document but not the winner,
so their ETags and `IfVersion` would miss it. A document's ETag covers all its versions instead.

`TestModel` in `internal/document` repeats that model against the real parser, and adds removals, puts, deletes and purges.

## Decisions

| Question | Choice | What lost |
|---|---|---|
| Parallel patches of a key on one node | They queue by key, and then write on condition of the versions that they read, at most 64 times. | With retries alone, one of N writers succeeds per commit, so any bound fails under load. Merging under the commit lock would read values there, and delay all sync. |
| The condition for a key without versions | Still no versions | `IfAbsent` also accepts a tombstone that has just arrived, which gives the wrong origin. |
| Two patches of a key in a batch | Refused, as for any repeated key | Combining them needs a rule for two sets of conditions and ranks. |
| A patch of a value that is not an object | `ErrInvalid` | JSON Merge Patch replaces the value, which loses it without notice. `ErrConditionFailed` would make callers retry for ever. |
| Such a value in a scan | Omitted | An error would let one note end the listing of a prefix. |
| Duplicate names | Refused in a patch; the later counts in a stored value | Refusing a stored value would hide it from scans. |
| The parser | `jsontext` validates, and members are slices of the text | Decoding into a map sorts names and rounds numbers, which also makes the edit on the wire as large as the value. |
| Many large versions | The winner first, then one loser at a time; the merge is limited to 4 MiB | `Versions` holds all values. A scan reads values in ascending order, so it seeks back once for a key with several versions. |

## Origins after a purge

A purge leaves a key without versions, so the next patch has origin 0, like the first patch ever. If the deleted document also had origin 0, an edit from a tablet that was offline
for the whole retention merges into the new one. Taking the clock as the origin of a new key would prevent that, but then two devices that create one document concurrently would conflict,
which is far more common. Keeping the tombstone's time would undo the purge. So the rule stays, and [the guide](../docs/modelling.md#deleting-and-replacing-an-order) says to create a reused key with a put.

## Speed

One run of `GOMAXPROCS=4 go test ./client -run - -bench Documents`, on a 32-core machine with a load average above 50, so only the ratios and allocations are meaningful.

| Go call | A work order | 800 kB in one string | 800 kB in 40,000 members |
|---|---|---|---|
| `Get`, `GetDocument` | 1.6 µs, 7.6 µs | 0.19 ms, 1.4 ms | 0.4 ms, 27 ms |
| `Scan`, `ScanDocuments`, per key | 1.0 µs, 2.8 µs | 0.2 ms, 1.0 ms | 0.2 ms, 31 ms |
| A batch of puts, of patches, per key | 5.4 µs, 13 µs | 3.6 ms, 4.4 ms | 10 ms, 32 ms |

The last column was the worst gap: a read allocated 22.5 MB in 40,329 pieces, for a growing list and a map with a copy of each name. With a list of the counted size and a table of indexes,
it allocates 5.6 MB in 22 pieces and takes 12 ms, and a scan 8.7 ms per key. Over HTTP, the calls on orders took 0.8 to 2.1 times as long as their plain counterparts.
The CLI scanned 100,000 documents as JSON in 283 ms, and as plain values in 303 ms.

Patches of one key do not share an fsync: 32 writers took 0.78 ms per patch of one key, and 0.05 ms on distinct keys. That is left, since people edit an order.

On a relay and two tablets, 24 HTTP clients made 2,400 patches of one key in 2 s, without a failure or a lost member.
200 clients that patched, read and scanned 930 kB documents of 100,000 members took a tablet to 130 MiB of resident memory.
