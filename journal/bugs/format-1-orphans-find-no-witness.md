# A salvaged node waited for a witness that did not exist

**Found by.** The simulator, in seed 310885 at commit a76866c.

**Symptom.** A relay had every block after a rebuild, and stayed `recovering` beside its only peer.

**Cause.** It had salvaged format 1 blocks, which it asks a peer about that has verified its legacy horizon. The peer had pruned past that horizon, and could no longer verify it.

**Fix.** Once nothing else delays readiness, the node asks a peer whose blocks it has and whose fetch could not verify the horizon. The blocks that this peer does not confirm stay unplaced,
as with a witness that cannot recognise them: they are kept and not merged again, and local ones are reissued.

**Cost.** One query for each pack of salvaged blocks.

**Tests.** `TestSalvagedTabletSettlesFormat1OrphansWithoutAVerifiedHorizon`. The seed passes at a76866c with this change alone.
