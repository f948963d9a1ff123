# A wait for a block that had filled a hole never ended

**Found by** a model tester who recorded clients' requests on a fleet with few links.

**Symptom.** A relay had taken a tablet's snapshot, and then filled the hole. `after=CID` of a filled block gave 504 there, although its feed listed the block.

**Cause.** A block of a hole is recognized by its dot, which a CID lacks, or by a mark after a peer's answer. The answer marks only blocks that are not stored, and nothing looked among the filled ones.

**Fix.** The wait also looks the ID up among the filled blocks. When a prune removes the fill, the peer's answer applies again.

**Rejected.** The same lookup in `findMerged`. That also decides whether the parent of a staged format 1 block is merged, and whether a mark is needed, and a fill can be pruned later.

**Cost.** One more index lookup per view for a waiting request on a node with holes.

**Tests.** `TestWaitForBlockFindsAFilledBlock`, `cases/confirmations/filled_block_is_not_recognized.py`.
