# A replaced relay dropped the attachments that a revert needs

**Found by** a model tester of datasets.

**Symptom.** After the documented replacement of a relay, a revert within the 30 days restored only references.

**Cause.** The handover skipped files that a scan had marked as unreferenced, and a new relay fetched only what its state referred to.

**Fix.** A relay hands marked files over, and names them to each relay at a new connection and after a scan. A plain offer would restart the retention at each replacement, and break `--retention-age`.
So `AttachmentQuery` has an optional field with the age of each mark. The receiver continues from that age, and declines an unreferenced file that is past its own retention.

**Other places.** A wiped relay gets the marked files in the same way.

**Cost.** About 45 bytes per marked file and connection between relays. A relay of 2bb644c skips the field: it gets marked files only in a handover, and keeps them for a full retention again.

**Tests.** `replaced_relay_drops_deleted_attachments`, `TestNewRelayFetchesDeletedAttachments`, `TestRelayContinuesTheRetentionOfAnotherRelay`.
