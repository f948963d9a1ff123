# A damaged new enrolment was replaced by the credentials of the old CA

**Found by** a model reviewer of the [copy of the credentials](damaged-credentials-prevent-start.md).

**Symptom.** One bit of a relay's new credentials file was flipped before its first start. The relay overwrote that file with its copy, ran under the old CA, and sent its new writes to a stolen tablet.

**Cause.** Any file of the copy's size with a binary byte counted as damage to the same enrolment, as did any read error. A new enrolment under the same name has that size.

**Fix.** Such a file must have no base64 text that the copy lacks. Each start gives the copy the file's modification time, and a destroyed or unreadable file must still have it.

**Other places.** A file that still has the copy's key or certificate is of the same enrolment.

**The first fix was incomplete.** A new enrolment of which only the size is left, as after a power loss on some file systems, has the content of a destroyed old one.
Only its modification time differs. The tests of the repair destroyed the file by a write, which changed that time as no damage does, so they now restore it.

**So was the second.** It refused only a file that was newer than the copy. A model reviewer moved an older enrolment into place, and the old CA returned.
A repair also left the file newer than its copy for good, so the same damage prevented the next start.

**Cost.** A file that another file's base64 text has overwritten, or that is destroyed and was touched since the last start, is not repaired. The check relies on two enrolments having different modification times, which an image with fixed times defeats.

**Tests.** `damaged_enrolment_revives_old_ca`, `predated_enrolment_revives_old_ca`, `second_damage_of_credentials_prevents_start`, `TestUnreadableCredentialsLoadOnlyFromACopyWithTheirTime`, `TestDestroyedEnrolmentIsNotReplacedByItsPredecessor`.
