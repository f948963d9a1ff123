# Carrier blocks

## The problem

A write that could not reach the peers as its own block was *reissued*: written again under a new version. A second copy of a write is a conflict, so the reissue had to
happen exactly once. That took progress records in the index and in a file, digests of the originals, marker files for superseded times, and writers dated an hour ahead so that
a revert could recognise them. It still revived overwritten and purged values. Blocks that could neither merge nor be reissued were *kept* outside the staging area, with a second
copy, a retry pass and a rule for a full disk. The values of a damaged index could only be exported and imported, which overwrote newer writes.

## The choice

A carrier has the original's hash prefix and dot, so its operations have the original versions. Its merge skips a version that is superseded. Repeating it changes nothing,
so nothing records progress, and one function serves orphans, dropped staged writes, the values of a discarded index, unverifiable counts and the migration.

| Question | Options | Choice |
|---|---|---|
| Where is the origin? | In each operation, or in the block | The block. A batch stays atomic, and `GetVersion` is the only place that reads it. A value of a discarded index takes a block of its own. |
| How does a replay know what was skipped? | Decide again, or store the outcome | Store it. Names are forgotten later, so a second decision could differ, and the value copier and the change feed need it too. |
| A version that is live already | Skip it, or move its entry to the carrier | Move it. A snapshot selects keys by dot, so a peer that counted the carrier would otherwise lack the version until a verification. |
| Compact packs | A new field in the model, or none | None. A pack with a carrier travels in the plain form, like one with a purge. Carriers are rare, and the model's contexts are part of the format. |
| A count that no hash verifies | Ask by hash and carry after a timeout, or carry at once | At once. A waiting query never gets a negative answer, and a needless carrier costs only its bytes. |
| Staged own writes at a drop | Keep them until their parents merge, or carry them | Carry them. They become visible without their lost ancestors, as they would after a rebuild. |

## What went wrong

- The memtable omits the removal of a version that it has written itself, and the value copier cancels a write against a removal in the same run. Both assumed that a version
  is written once. A randomised test that carries a whole history in any order, over a prefix that has merged as blocks, left up to 16 stale values in 72. Both now
  write the removal once their memtable or run has a carrier.
- The first version stored an obsolete version as a removal. That would have turned an inference from a floor into a name, which spreads to peers.
- The second release recorded no reissue, so a later rebuild finds its originals again. Their carriers would double each value. A small recognizer remains for that, in the migration package.
- An original that arrived after its carrier merged blindly, and revived its version if that was superseded meanwhile. The index now has the last carried dot of each writer,
  and only the blocks up to it take the lookups of a carrier.
- A salvage takes a clone's blocks for its own, and could end the outbox entry on that branch, whose count then confirmed the other. It now carries a writer whose stored blocks repeat a dot.

## What remains

- A carrier keeps its `supersedes`. If a destroyed block overwrote a version, that version stays as a conflict. The reissue guessed from the writer, which is wrong for a clone and after a revert.
- `dagkv drop-staged` needs three times the size of the own staged blocks, where keeping them needed none. It fails before any change without that space.
