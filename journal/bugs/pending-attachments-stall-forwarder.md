# Pending attachments stall a forwarder, and lost ones block a split

**Found by** two model testers, of the datasets and of the reports.

**Symptom.** With 44 photos on an offline tablet, an unrelated edit took over 110 s to reach the destination. An order with a photo that never arrived was not forwarded at all, and no line said why.

**Cause.** The loop that commits keys waited 2 s for each absent file, in each round. One absent file deferred all versions of its key.

**Fix.** Versions are forwarded at once, and the loop copies only content that the node stores. Up to 8 downloads run beside it, and it looks at the pending keys every 5 s.
`copied` still waits for the content, and the progress names a pending key and the remedy.

**Cost.** The destination can have a reference without content, as the source does. If the forwarder is stopped before that arrives, another run must copy it.

**Tests.** `cases/datasets/pending_photos_stall_forwarder.py`, `cases/attachments/lost_attachment_blocks_split_silently.py`, `TestForwardCopiesAttachments`, which had required that such a key is absent.
