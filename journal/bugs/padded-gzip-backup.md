# A gzipped backup with padding was refused

**Found by** a model that worked on the project.

**Symptom.** `dagkv restore` refused an intact gzipped backup to which a tape or `dd conv=sync` had added zeros.

**Cause.** The restore reads its input to the end, to refuse an appended second backup. Package gzip takes whatever follows a member for the next member's header.

**Fix.** The members are read one at a time. If a zero follows one, the rest goes to the check for padding unchanged. It costs nothing.

**Test.** `TestRestoreAcceptsOnlyPaddingAfterAGzipStream`.
