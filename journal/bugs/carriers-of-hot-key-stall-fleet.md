# The carriers of one key's overwrites stalled every node

**Found by** a model tester of the core, on real processes.

**Symptom.** A tablet overwrote one key 25,000 times offline, and was restored from a copy of its directory. It repeated those writes in carriers, and no node had converged after 117 s.

**Cause.** Two costs per carried operation grew with the key's history. Each one opened a reader of names, which collected and sorted all names of the key in the memtables.
Each obsolete one also put a removal at the start of the key's live chain, which the next merge walked to its end.

**Fix.** The merge of a record keeps one reader of names, and the entries of each key that it has looked up. The reader sorts the names of a key with 32 or more only once.
The removals of obsolete operations go to the end of the chain, where a merge stops.

**Other places.** A node with a hole checks each carrier for undecided versions, at its arrival, in the sweep and in a local carry. Those checks now share the lookups of a pack too.
A rebuild, `drop-staged`, the carriers of format 1 blocks and a verification still look up each operation by itself, so thousands of versions of one key can make them slow.

The tablet still carries every block. Carrying only live versions would leave a version live on a peer that has only a prefix of the writer's blocks.

**Cost.** No format changes. The lookups of one pack stay in memory until its commit.

**Tests.** `carriers_of_hot_key_stall_fleet` and `TestObsoleteOperationsStayBehindTheLiveVersions`. These are single runs, on an overloaded machine:

| Overwrites | Converged after | CPU time of the relay |
|---|---|---|
| 25,000 | 4 s | 1 s |
| 250,000 | 39 s | 13 s |
| 250,000, with a second tablet that prunes | 50 s | 13 s, and 23 s on that tablet |
