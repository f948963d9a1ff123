# Slow downloads blocked the write of an attachment, and the read of a stored one

**Found by** a model tester of the clients.

**Symptom.** While a tablet fetched 40 photos over 256 kbit/s, a new photo and a cached one got no response in 20 s.

**Cause.** A read holds its 256 KiB of the attachment budget while it waits for a peer, and 32 of them took all of it.

**Fix.** A read of content that the node lacks first takes one of 24 slots on a tablet, so a quarter of the budget stays for local calls.
A lease per extent was rejected, since an open download holds its hash list and buffers meanwhile.

**Other places.** A read that repairs a damaged extent of a stored file takes no slot. Go callers have no such budget.

**Cost.** A tablet's API fetches 24 attachments at once, not 32. `Node.HasContent` is new.

**Tests.** `slow_downloads_block_local_attachment`.
