# Naming a write on a replica without history

## Problem

`?after=CID` timed out on an offline tablet that had merged the block in a snapshot: with a hash alone, a replica cannot tell what it has merged and not stored.
A history import had the same cause for refusing every pruned node.

## Waiting for a write

| Option | Verdict |
|---|---|
| Keep every hash | 26 B of index per write on each tablet, without bound, and a snapshot would have to carry them. Rejected. |
| A `position` with the dot | Exact from the context, offline. It also has the block's ID, for the context's check of forks. Chosen. |
| A CID: keep the index entries of the device's own blocks | 26 B per own write, or 50 MB a year at a tablet's share of the peak rate. It also keeps `WaitForRelay` exact, which compares log positions. Chosen. Pruning now decodes the keys of each pack, for the authors. |
| A CID: compare with the live versions of the key that is read | A version has 64 bits of its block's hash. One lookup covers the usual read of one's own write. Chosen. |
| A CID: compare with all live versions | A scan of the state per waiting request, and still no answer for a superseded write. Rejected. |
| A CID: ask a peer for its dot | Kept, for all other cases. The answer is stored. |

A block that a peer has identified has no log position. Counting it as position 0 would report it as saved by a relay, so it counts as the end of the last hole.

## The versions of a batch

An operation has its own time if it supersedes a version from a wrong clock, so a batch has a version per operation. A slice in `WriteResult` would break the
programs that compare results with `==`. `VersionList` is therefore a string.

## Importing history on a pruned node

A block's own dot tells whether it is merged. But a pack needs the dots of the parents, and a CAR file names those by hash alone. An offline write's parent may
be millions of blocks earlier in the file, and the input is a stream.

| Option | Verdict |
|---|---|
| A map of all blocks | At least 32 B each, so 640 MB for 20 million. Rejected. |
| A window of recent blocks | Fails for exactly the offline writes that an import rescues. Rejected. |
| Sorted runs of 65,536 blocks in a temporary file | Chosen. |

Importing 2 million fleet blocks with about 40 parents each (4.4 GB) took 56.9, 56.6 and 55.8 s before, and 54.8, 60.3 and 64.1 s with the table, alternately, on a shared
machine with a load of about 50 on 32 cores. The peak RSS was 83 to 85 MB for both.

A format 1 block below the legacy horizon cannot be recognized. The importer skips it, and fails unless a merged descendant follows, which proves that it is merged.
