# A low disk dropped the second copy of a few staged writes

**Found by** a review of the documented limits.

**Symptom.** A wiped device had fetched its own writes back and staged them. While its disk was low they had one copy, however small they were, so damage destroyed them.

**Cause.** All copies yielded to a low disk, since [keeping all of them](own-staged-blocks-lose-their-copy.md) had stopped the fetch of their ancestors.

**Fix.** A low disk writes and keeps copies of up to a 16th of the reserve, and at least 256 KiB. A file counts as 4 KiB or more. Only the excess yields.

**Still open.** Own staged writes beyond that size have one copy here while the disk is low. A copy of all cannot fit, and a refused block would have none.

**Cost.** That much of the reserve while such blocks are staged. On a low disk, each pack with an own block lists the copies.

**Tests.** `TestDamageOnALowDiskLosesNoOwnStagedBlock`, `TestOwnStagedBlocksGetTheirCopyOnceTheDiskHasRoom`. `TestKnownFaultDamageOnALowDiskDestroysLargeOwnStagedBlocks` is expected to fail.
