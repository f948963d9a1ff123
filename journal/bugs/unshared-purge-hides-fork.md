# A purge that one node lacked hid a fork

**Found by** reading, after [the fix for shared purges](any-purge-hides-forks.md). A scripted test lost the writes of the shorter branch.

**Cause.** Only the versions of the shorter branch were compared, and only if the other node had no purge that could explain their absence. A relay that has purged while a tablet was away always has one.

**Fix.** A purge explains an absence only for its own key, and its marker names that key. The comparison now needs only the collected purges to be shared:

- The installation reads the local markers, and accepts one that is later than the sender's version.
- A sample that the sender lacks is requested again as a whole key, which includes the sender's markers. The first request is a listing, which has none.

The versions of [both branches are compared](write-lost-under-hidden-fork.md) now. So a purge that is collected hides only the versions of the node that lacks it, and the other node's still show the fork.

**Built [later](collected-purge-hides-later-fork.md).** The time of the newest purged tombstone would also bound the collected purges. It is unknown for all purges of an existing store or of a sender of an earlier release,
and one tombstone from a clock that is ahead would disable it for good.

**Cost.** Downloads with a filter now send samples and an overlap in a fleet that purges. The purged keys among the samples take a further round trip, with the values of their conflicts. No format changes.

**What remains.** The fork stays hidden if one node has collected a purge that the other lacks, and none of its own compared versions wins. It also stays hidden where a guard of the earlier fix applies.

Seed 370277 fails that way, at 4a49122 and at a5249b7. A tablet that counted 56 blocks of one branch merged the listing of a relay that counted 45 of the other, and each had collected a purge that the other lacked.
The tablet's only sample of that writer, from block 30, was therefore not requested, and the relay's versions were not checked. The tablet had no live version in the overlap, blocks 42 to 45, so no hashes were compared.
It dropped the version of block 30, and the other holders took its state. The author of the shorter branch found the fork 2 s later, when no node had that version or stored its block.

**Tests.** `TestUnsharedPurgeHidesNoFork` and `TestMarkerDistinguishesAPurgeFromAFork` fail without the fix. `TestKnownFaultCollectedPurgeHidesAnEarlierFork` is expected to fail.
