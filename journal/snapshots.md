# Snapshots as a difference from a pinned view

## Problem

History grows by millions of blocks a day, and the state does not. A tablet should pay for the state that changed, resume
from any relay, keep writing meanwhile, and switch atomically.

## Options

Only the last was built. The numbers beside the others are arithmetic, at 150 B per write, 2 million keys and 250 writes/s.

| Option | Outcome |
|---|---|
| Relays build content-addressed chunk files, share them and keep them for days | The blocks after a snapshot must stay under a fifth of its 300 MB, so it is stale after 27 minutes. Sharing one that often is five times the live traffic between relays. Writes touch every chunk, so comparing chunk hashes saves a returning tablet nothing. |
| Any relay rebuilds the same chunks by undoing its later blocks | A random log read per undone version, and a set of them that grows for as long as the download lasts. |
| Copy key ranges at different times, then replay the blocks since the first | Correct, since merges are blind. But the state has gaps until the replay ends, so it needs a second, hidden store that syncs. |
| Pin a view, and stream the keys that changed since the tablet's base | Chosen. |

A pin is an index iterator and two memtables, so a relay builds and stores nothing and the snapshot is always fresh. "Changed
since" is one test per key: has it a live version whose log position is outside the base's ancestors? The same test resumes a
download on another view: finished ranges are asked for again, with the old view as their base.

The price: a relay compresses the state once per tablet instead of once per snapshot, and a chunk is verified by its own
SHA-256 and its key interval, not against a manifest that all relays share.

## The switch

The first plan built a new store beside the old one, replayed the local blocks into it, and renamed a directory. No replay is
needed. The join of two states adds the versions that the tablet has never seen, and removes those that the snapshot's history
has seen and superseded. Both commute with local writes, so the sorted runs are prepared while the tablet goes on, and the switch
is one ingestion.

## Choosing

Counting the changed keys scans the index, on every reconnect. A snapshot carries exactly the live part of the backlog, so the
relay samples 192 operations of the backlog and looks up whether each is still live.

## Pruned parents

A pruned replica cannot recognise an old block, and a second blind merge would bring a superseded version back.

| Option | Outcome |
|---|---|
| Keep the hash index for ever | About 20 B per block: 430 MB a day at peak. |
| Take an unknown parent for pruned unless the sender named it as a gap | Any unnamed gap silently breaks gap-free visibility. |
| The sender states which parents are ancestors of the receiver's horizon | Chosen: a fact about the DAG, which cannot go stale. |
| Accept blocks only from a peer that has the horizon | Too strict alone: two tablets at a site prune at different points, and one direction would stop. |

So the receiver has its own rule too. A block with a parent at or above the horizon cannot be behind it, and is accepted from anyone.
This also lets a tablet prune without stopping its fetches.

## Wrong guess

A relay reused a pinned view whenever its heads equalled the tablet's base, to resume. A tablet that returned after an earlier
snapshot has exactly those heads as its base, got the view that it already had, and fell back to 1.9 MB of blocks where the test allows 0.19 MB.
Only a download in progress now asks for the same view.
