# The attachments of several datasets filled a relay's disk

**Found by** a model tester of datasets.

**Symptom.** A relay with 8 datasets returned to a backlog of photos, filled its disk to 0 bytes, and refused writes in all datasets.

**Cause.** The admission of a download counted the running downloads of its own dataset only, so each dataset was given the same free bytes.

**Fix.** The exchanges of a node share one `files.Claims`. A download enters it before it asks the disk, so two concurrent admissions see each other.

**Other places.** Downloads of layers use the same exchanges. Blocks, snapshots and the value cache are still admitted for each dataset alone, and were not examined.

**Cost.** Near the reserve, a download can be refused for the claim of another that is refused too. It is repeated after 250 ms.

**Tests.** `attachments_of_several_datasets_fill_disk`, `TestExchangesOnOneDiskShareItsFreeBytes`.
