# An upgraded tablet pruned its unsent blocks of the first release

**Found by** a model tester of the operator's tools.

**Symptom.** The values reached the relays as a snapshot. Each relay then lacked history for good, and refused feed cursors and exports.

**Cause.** The migration repeats those writes in carriers. From then on the log was protected only from the first carrier, although the carriers descend from the originals.

**Fix.** The journal already says which carriers have originals. While one of them is unconfirmed, nothing is pruned, as for a carried run.

**Cost.** Such a tablet also keeps its older blocks until a peer has confirmed the carriers, since the migration does not save the position of the first original.

**Tests.** `TestUnreplicatedWritesOfVersion1AreNotPrunable` and `upgraded_tablet_prunes_unsent_blocks`.
