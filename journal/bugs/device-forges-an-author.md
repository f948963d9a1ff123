# Open: an enrolled device can write in another device's name

**Found by** a review of the documented limits.

**Symptom.** A relay merges a block whose author has never written it.

**Cause.** Only purges are signed, and any tablet may pass on the blocks of another.

## No node can tell without signatures

In one execution tablet B writes a block, passes it to tablet A, and is destroyed. In the other, A builds the same block itself, and B is destroyed without having written it.
The relay receives the same bytes from A in both, and B can never be asked. It must merge the block in the first.

Signed blocks would separate the two, and are not built. They change the format, and the unsigned blocks of the four releases would still have to be accepted.

**Tests.** `TestKnownFaultDeviceForgesAnAuthor` is expected to fail.
