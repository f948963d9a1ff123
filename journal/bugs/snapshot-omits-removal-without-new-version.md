# A snapshot omitted a key that had only lost a version

**Found by** the simulator, in seed 700422 of 4028846b.

**Symptom.** After a snapshot, a tablet showed an overwritten version as a conflict, although its history had the write that superseded it. A later verification removed it.

**Cause.** A sender selects the keys that have an entry outside the base, since a write that supersedes a version adds another. A carrier whose own version is superseded already adds none, and still removes its predecessors.
A state merge that brings such a removal adds none either. That needs no clone, only carriers that merge out of order.

**Fix.** The store records the log position after the last such merge. A sender whose base does not reach that position asks for a filter, as it does for an inexact base. The receiver then verifies the download before it installs it.

**Other places.** The first attempt recorded only carriers. The seed still failed, since its sender had the removal from a snapshot. Layers do not have the fault, since a cut compares the versions of each key with those at the previous cut.
A local write between the record and the switch is harmless: the floor of a base that lacks the hole is at most its stamp.

**Cost.** One verification for each snapshot that crosses such a removal. The position is a local setting, and the protocol is the same, so a receiver of 2bb644c gains too. A removal from before the upgrade is not recorded.

**Tests.** `TestSnapshotIncludesTheRemovalOfAnObsoleteCarrier`, `TestSnapshotIncludesARemovalThatASnapshotHasBrought`, `TestLayersIncludeTheRemovalOfAnObsoleteCarrier`.
