# Four slow downloads stopped all replication out of a relay

**Found by** a model tester of the sync protocol. Four tablets at 400 kbit/s had each pinned a view of a relay, which then merged a tablet's state. Its fast peers got no further write for 100 s.

**Cause.** At the limit of pinned views, `addPin` failed and the newest old view was served. That view precedes the new hole, so it brings a peer no nearer.

**Fix.** If the newest view is outdated, by a state merge, a prune, a fork or heads that the request names, `addPin` pins a new one and evicts the oldest.
Its users are refused their next chunk, keep the earlier ones, and continue with the new view.

**Rejected.** A reserved fifth view would be held by the next slow tablet. Evicting for every request that prefers a newer view would let five tablets with small disks evict each other in turn.

**Cost.** One view more than the limit, until the evicted one's users have received their current chunk. Those users fetch the changes in their finished keys.

**Tests.** `TestSlowDownloadsDoNotBlockTheStateAfterAMerge`, `cases/snapshots/slow_downloads_block_state_merges.py`.
