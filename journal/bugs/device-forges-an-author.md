# Open: an enrolled device can write in another device's name

**Found by** a review of the documented limits.

**Symptom.** A relay merges a block whose author has never written it.

**Cause.** Only purges are signed, and any tablet may pass on the blocks of another.

## No node can tell without signatures

In one execution tablet B writes a block, passes it to tablet A, and is destroyed. In the other, A builds the same block itself, and B is destroyed without having written it.
The relay receives the same bytes from A in both, and B can never be asked. It must merge the block in the first.

The pair holds only while B passes on nothing but the block, so it is a limit only for the blocks of the four releases, which must still be accepted.
For later ones a signature would separate the two. It could be in the block, which changes the format, or cover B's last hash and travel beside it, under a capability. A pruned node's state would need a proof for each version. Neither is built.

**Tests.** `TestKnownFaultDeviceForgesAnAuthor` is expected to fail.
