# Deletes of conflicts never cross short connections

**Found by** a model tester of sync, with `cases/transfers/conflict_deletes_stall_short_connections.py`.

**How it showed.** Thirteen blocks that deleted 1,200 keys of twelve versions each did not cross connections of 60 kB in 7,471 attempts, and neither did any later write.

**Cause.** The size limit of a pack counted keys, values and external parents, and not the eight incompressible bytes of each superseded version. The first pack of 8 KiB had 105 kB, and a pack of several blocks cannot resume.

**Fix.** `Builder.EstimateMetadataBytes` counts versions, authors, dots and links against the limit, in fetches, repairs and fills. Stored packs are built as before.

**Cost.** The first packs of a connection have fewer blocks.

**Test.** `TestPackOfSeveralBlocksStaysWithinTheSizeLimit`.
