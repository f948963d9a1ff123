# A value that had once been given up returned after its delete and purge

**Found by** a model tester of [the list of lost versions](lost-versions-go-unrecorded.md).

**Symptom.** A holder restored the values that a tablet had given up. They were later deleted and purged while it was off, and it brought all 66 back to every node.

**Cause.** No collected purge removes a listed version, and the list never shrinks.

**Fix.** Half of each hash now depends only on the key, and a relay purges no key on its list. The tombstone then removes the holder's copy by name.

**Rejected.** Removing a hash once its version is live again: a node that still has the hash sends it back, and an older layer still lacks the version.

**Still open.** The key is purged if the root has not received the list, or if an earlier build has listed the version. No test shows that.

**Cost.** Up to 65,536 keys keep their tombstones, and so their names. A hash has 64 bits instead of 32, so a purged version practically never matches one by chance.

**Tests.** `once_lost_value_outlasts_its_purge`, `TestKeyOfALostVersionIsNotPurged`.
