# A damaged new enrolment was replaced by the credentials of the old CA

**Found by** a model reviewer of the [copy of the credentials](damaged-credentials-prevent-start.md).

**Symptom.** One bit of a relay's new credentials file was flipped before its first start. The relay overwrote that file with its copy, ran under the old CA, and sent its new writes to a stolen tablet.

**Cause.** Any file of the copy's size with a binary byte counted as damage to the same enrolment, as did any read error. A new enrolment under the same name has that size.

**Fix.** Such a file must have no base64 text that the copy lacks. An unreadable one must not be newer than the copy.

**Other places.** A file that still has the copy's key or certificate is of the same enrolment.

**What remains.** A new enrolment of which only the size is left, as after a power loss on some file systems, looks like a destroyed old one.
Its modification time could tell them apart, but the tests of the repair destroy the file by a write, and would have to change.

**Cost.** A file that another file's base64 text has overwritten, or that is unreadable and was touched after its copy, is not repaired.

**Tests.** `damaged_enrolment_revives_old_ca`, `TestUnreadableCredentialsLoadOnlyFromALaterCopy`. `TestKnownFaultDestroyedEnrolmentIsReplacedByItsPredecessor` is expected to fail.
