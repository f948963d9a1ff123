# Scans that skip dead keys

## The problem

Ten records behind a million tombstones took 267 to 400 ms, against 1.6 ms without them. A conflict list read every key of its prefix. Purges remove tombstones only after a week.

A merge is a blind write, which is why a catch-up is fast. It therefore cannot know whether a key has become dead or conflicted.

## Options

Only the last one was built and measured.

| Option | Result |
|---|---|
| Tombstones in a key space of their own | It needs a migration, and a second lookup in every read. The deletions of the old versions stay in the way until a compaction. It does nothing for conflicts. |
| Pebble's block property filters | Skipping a block with a deletion exposes the version below it, so the old values would still be visited until a compaction. |
| An exact list of live and conflicted keys, kept at each checkpoint | It adds a lookup per key to every catch-up, and a migration. |
| Ranges in memory in which a scan has found no match | Chosen. The ten records take 0.4 ms over HTTP, the best of five. No file changes, so every store format works as it is. |

## Keeping the ranges right

A range holds from the view that found it. Only a put can give a key a value, and only a put or a deletion can give it a conflict, so those split the range at their key.
The merge path only records the key index of each memtable entry, which is 4 bytes. The splits are applied when a scan starts, once a second, and before a checkpoint releases the memtable.
A state merge changes keys without writes, and discards all ranges.

The first version divided a range's key count among the parts of a split, and dropped parts below 32 keys. Fifteen successive puts at one end would then have halved a range
of a million keys down to nothing. Both parts now keep the count, and only the limit of 2 MiB drops ranges.

## Who pays for the first scan

After 16,384 deletions, or one per eight live keys if that is more, maintenance scans for ranges once the deletions pause. That is at most eight steps per deletion.
It does not scan after a start or a state merge, where it would read the whole state of every tablet for a scan that may never come. So the first scan of a range after those costs what it did before.
So does the first conflict list. Later ones visit the keys that were written since, until about 20,000 scattered writes have used up the limit.
