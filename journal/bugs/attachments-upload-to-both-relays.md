# A tablet uploaded its attachments to both relays

**Found by** a model tester of the limits.

**Symptom.** A returning tablet sent 1.9 copies of its photos.

**Cause.** The standby relay found the references, learned that the other relay lacked the files, and asked the tablet, which was uploading them to that other relay.

**Fix.** A tablet confirms a pinned file only to the relay that it uploads to. It already moves to another one if that stalls.

**Other places.** Other tablets still read a pinned file, and so does a relay for a read of its own client.

**Cost.** None. Tablets of earlier releases still upload twice.

**Tests.** `attachments_upload_to_both_relays`.
