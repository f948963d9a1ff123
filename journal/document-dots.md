# Documents with a dot per leaf

This replaces the merge of [documents.md](documents.md). That entry still has the reasons for storing whole documents, and for origins.

## Problem

Ordinary edits gave wrong results without any fault. A SQL mirror that followed the docs missed 40 of 200 completed jobs, since the feed had only the stored winner.
A reassignment with a higher rank hid an offline completion with 0 conflicts. Two ticks of one nested checklist kept one. An unrelated offline patch undid a revert, because the restored version had older stamps than the reverted one.
Eight scripts in `cases/` showed these, among them `mirror_misses_concurrent_patch`, `reassignment_hides_completion` and `revert_undone_by_unrelated_patch`.

All have one cause: a stamp of rank and time cannot tell "replaced by somebody who saw it" from "lost to a concurrent edit".

## Decision

Each leaf that a patch names gets a dot, and the document a version vector, as in an observed-remove map. [Formats](../docs/formats.md#document) has the stored form.
The rules came from an executable model, which also decided these:

| Option | Why it lost |
|---|---|
| A writer per edit | No clone could share it, but a value cost 29.4 B on the wire against 23.3 B, and the vector would bound edits instead of writers. |
| A saved writer ID | A restore reuses it, and edits vanished in the model. |
| Pruning the vector | Removed leaves can return unreported, and totals cannot be folded. |
| Any patch of a member clears its conflicts | It drops a loser that nobody has read. |

The model keeps a set of entries with whole paths. The product keeps a tree whose nodes stay collapsed, as a slice of the stored bytes with one dot, until an edit or a merge reaches them.
With paths, a name of 500 kB above 20,000 leaves would take 10 GB. A node is 112 B, and the case of twelve versions with 37,000 members each peaks at 176 MiB on a tablet, under its limit of 200.

Earlier stamps count as one writer per member. The model wrote those into the vector, with the rank above the time's 53 bits, which fits no JSON number. The stored form keeps `times` and `ranks` instead.
240,000 random merges of versions that the code of 47eee03 wrote read the same in both, also after a patch in the new form.

## Cost

40,000 writes of an order's life cycle as patches, three seeds, through the product's compact packs of 75 blocks with a dictionary. Each device is one writer per order.

| Form | B per write in a pack | Of that, the value | B per closed order |
|---|---|---|---|
| Plain puts | 26.3 to 26.5 | 19.4 to 19.5 | 1,592 |
| 47eee03 | 28.7 to 28.9 | 21.8 to 21.9 | 1,867 |
| Dots | 30.9 to 31.1 | 24.0 to 24.2 | 1,938 |

An edit costs 7.0, 7.2 and 8.2% more on the wire. The value alone grows by 9.7, 10.2 and 10.8%, mostly for the 6 random bytes of each new writer.

CPU time in µs per key, for 50,000 of those orders, read with a Zipf distribution. Old and new ran alternately, three times each, on a machine at a load of 40 to 100, so differences under 25% are noise.

| Call | Never patched: before | after | Patched: before | after |
|---|---|---|---|---|
| `Get` | 8.0 to 10.8 | 7.6 to 8.4 | 8.8 to 11.5 | 24 to 29 |
| `GetDocument` | 21 to 23 | 16 to 20 | 23 to 26 | 28 to 30 |
| `Scan` | 4.9 to 5.9 | 4.7 to 5.8 | 5.2 to 5.5 | 20 to 24 |
| The feed from the start | 2.1 to 3.2 | 2.6 to 3.1 | | |
| The feed from a cursor, overwrites | 3.8 to 4.1 | 3.1 to 5.8 | 3.2 to 4.1 | 26 to 30 |
| `Conflicts`, first scan after a start | 0.13 to 0.17 | 2.9 to 3.5 | 0.09 to 0.18 | 2.9 to 3.4 |
| `Conflicts`, later scans | under 0.01 | under 0.01 | under 0.01 | 0.01 |
| Import of new keys | 22 to 26 | 24 to 28 | | |
| Import over other values | 21 to 29 | 27 to 37 | | |
| A batch of patches | | | 48 to 56 | 60 to 72 |

- A patched read validates the whole value before it strips the stamps. Checking only the stamps would be faster, and would corrupt a text that merely ends with a stored document, such as JSON Lines.
  The profile is flat: validation, splitting and stamps take 13 to 25% each.
- A patch stores the conflicts that it has merged, so one live version can have some, and the index does not know. The first scan for conflicts therefore reads the values, and tells the scanner which keys its skip ranges must omit.
  The alternative was to leave a merged version live as a marker. That needs no read, but each read and each patch of such a key would handle two versions, and the ETag of a write would not fit the next `If-Match`.
- A feed that resumes looks up each overwritten key, since a put that loses can supersede a patch that an earlier merged line contained.
- An import plans its blocks without reading, on condition that each key has no value or only this import's. It reads a group's keys only after that condition fails.
- Reading a counter with 1,000 concurrent versions takes 0.1 s, and 3.6 s if each has 3,000 earlier writers. The next patch ends that.

## Cloned processes

A process that is cloned with its memory continues its writers twice, and the later copy's vector claims the other's edits. No live version can have seen the last edit of another, so such a claim proves a clone or a duplicate.
Keeping only that last edit reported one patch per copy. Keeping all edits of that writer reports all of them at the first merge. They are kept as conflicts that cannot win, so a duplicate version changes no value.
The proof is lost once another writer has patched on top. The clone's version then equals, byte for byte, that of a writer which has replaced its own edit, so no merge can report it.
Only a writer per edit avoids that, for 26% more bytes per value and a limit of 4,096 edits. A relay instead ends its writers when its clock jumps, as it does for the dots of blocks. The rest is a stated limit.

## What went wrong

- **Each refused write ended its writer.** A dot is recorded before the commit, so that an unknown outcome cannot reuse it, and I gave it back only after a failed condition. The Go client repeats a write whose ticket is stale, so 160 parallel additions left 85 writers.
  It is now given back whenever the write has not become a block.
- A dot per top-level member is 4 B longer than a time, so a patch of 37,000 members no longer fit 1 MiB. Top-level members now inherit a `root` dot.
- Giving imports a condition hid their versions from the version limiter, which took any condition for a patch, and so a delayed batch was refused.
- A watch fired for each losing version, and merged all versions each time. It now remembers which losers its last merge had.
- The random histories first reported three things that are right: a conflicting total repeats additions that the setter had seen; a delete can lose to a patch that still has a replaced edit; an addition builds on a removal.
- Seed 10,307 was a real loss: a revert dropped an edit of `{}` that agreed with the document only through a later member. Of ten defects that I seeded, the histories found eight. The other two, a false conflict after a revert and a loser that wins through a third version, have unit tests.
