# Attachments and layers could not commit on Windows

**Found by** a model's review of the code. Nothing here has run on Windows.

**Symptom.** By the code, each write and each download of a file failed at its rename.

**Cause.** Go opens files without `FILE_SHARE_DELETE`, and the file store renamed them while they were open.

**Fix.** A writer closes its file first. A download shares its file with readers, so after a sharing violation it closes, renames and reopens it under a lock.

**Other places.** Unpinning or evicting a file that a reader has open also fails there, and is already repeated later. Putting the same content again while it is pinned and being read still fails once.

**Cost.** None on other systems, apart from a read lock.

**Tests.** `TestFilesCommitWhereAnOpenFileCannotBeRenamed`, on a file system that imitates the refusal.
