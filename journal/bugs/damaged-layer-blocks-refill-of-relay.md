# One damaged page of a layer file kept a replaced relay empty

**Found by** model testers of the core and of the operator's tools.

**Symptom.** The tablet with the last copy failed every snapshot at one page. The relay got neither the 4,900 intact orders nor a later write, and nothing reported a loss.

**Cause.** The repair asked its peers for ever, and damage to a layer file had no other end.

**Fix.** The tablet gives the values up once a relay has failed three requests for state because of damage, has no block that the tablet lacks, and has refused those values after every other connected peer. It reports `lost_writes`, requires a verification, and removes the entries without names, so a peer that has one later restores it. A pinned view from before that removal is no longer served.

**Other places.** A rebuild was rejected: it needs a ready relay, and an emptied one is not ready before it has the state. The first attempt kept serving the old pinned view, and failed as before. Without a blocked relay nothing is stranded, so the reads keep failing. A value behind a read error is kept, since it may become readable, and still blocks such a relay.

**Cost.** A key whose value is given up reads as absent, or as its other version, until a verification restores it.

**Tests.** `TestLayerDamageSurvivesARestartAndCanBeAbandoned`, `TestRefusalIsFinalOnlyFromABlockedRelayAfterAllOtherPeers`, `cases/damage/damaged_layer_blocks_refill_of_relay.py`, `cases/damage/damaged_layer_strands_later_writes.py`.
