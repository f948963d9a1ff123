# A reference that arrived after a wiped relay's first scan dropped its file from the backup

**Found by** the author of the [first fix](backup-of-refilled-relay-drops-attachments.md), and reproduced by a model reviewer.

**Symptom.** The only relay was refilled by a tablet that had missed a photo's key. A second tablet brought the key later. The nightly backup then succeeded without the photo, and replaced its last copy.

**Cause.** Only the references at the first scan counted as possibly lost.

**Fix.** The inventory has the time of that scan. An absent file whose reference has an older version counts as possibly lost too, whenever that arrives.

**Other places.** The rule needs clocks. It misses a late reference that the relay sees only in a version written after that scan, or whose author's clock was ahead by more than its age at that scan.
A relay's clock that is set back to before that scan moves the saved time with it.

**Cost.** A photo that was taken offline before a relay's first scan fails that relay's backups between the arrival of its reference and of its content. So does one from a tablet whose clock is that far behind.
Both have the [remedy](absent-tablet-stops-backups.md) that the error names. The inventory, which no release has, now has milliseconds.

**Tests.** `late_reference_drops_attachment_from_backup`, `TestAcknowledgementCoversOnlyTheOldReferencesThatHaveArrived`.
