# Open: a modified device uploads after it has lost its write grant

**Found by** a model's review of the design.

**Symptom.** The relays merge a device's new writes after `fleet grant` has taken its write access away, until `fleet grant --force`.

**Cause.** A device that is leaving may upload until it signs its departure, since leaving must lose no write. A modified one never signs it.

## No relay can tell

In both executions a tablet receives the new grant and uploads what it has. It disconnects, and later returns with the old grant and a new block.

1. Its software is modified, and has discarded the grant.
2. Its software is unmodified, and its disk has lost the grant. It has then acknowledged that write offline.

The peers receive the same messages at the same times, so no record and no wait separates the two. A peer that refuses the block in the first strands an acknowledged write in the second.
That is the cost of the review's proposal, a limit at the tips of the first contact, however durably each peer records them. It was not built. A limit on the blocks' times fails too, since an offline tablet writes after the grant's time.

The pair does not rule that limit out. If a device had to confirm a saved grant before it uploads, the second execution would need the loss of every copy of the grant, or a restored disk image. A kill or time offline would not suffice.
The refused write would also stay on the device for `export`, so the limit would cost availability after such a fault, and no data. It needs a replicated record of those tips, and is left to try.
No rule limits what a device writes before that first contact.

Today only the operator can end the uploads. `fleet grant --force` does that, and the device keeps its unsent writes for `export`.

**Tests.** `TestKnownFaultDeviceThatDiscardsItsGrantKeepsUploading` is expected to fail. It runs unmodified software and removes the saved statements, so it is both executions.
