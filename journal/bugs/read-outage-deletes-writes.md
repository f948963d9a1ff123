# A read outage of over 10 s deleted intact writes

**Found by.** A model tester of the storage fixes, on ext4 over a block device that returns EIO.

**Symptom.** A tablet reconnected while its disk failed every read for 30 s. Its 200 offline writes were gone for good, although no byte had changed.

**Cause.** The probe that tells an outage from a bad sector read `FORMAT`, which is in the page cache. The earlier case used strace, which also fails
cached reads. So the log moved to `unreadable/`, and its writes were given up. Once the file was readable, the late salvage dropped
the given-up blocks and removed their only copy.

**Fix.** The probe reads with `O_DIRECT`, and prefers files of a page or more, since f2fs and btrfs keep small files in the cached inode.
No probe is certain, so a wrong verdict no longer costs writes either: before a truncation of the outbox, the store saves the dots that it gives up without a reissue as
file names in `unreadable/`, and a late salvage reissues exactly those. It also ingests a file of which only a part has become readable.

**Also fixed.** Writes in orphan files that were unreadable during a reissue were lost in the same way. The late salvage did not clear the
setting `reissued`, which hid the local orphans that it added.

**Rejected.** Reissuing every given-up block would bring back, as conflicts, reissued values that a peer has superseded since.

**Cost.** Up to nine uncached reads after each EIO. If the first pages of three or more files are bad and no other probed file is readable, the node takes
that for an outage and repairs nothing. On macOS and Windows the probe may still hit the cache. A late reissue is a conflict if a peer has written the key since.

**Tests.** `TestReadOutageIsDetectedWithACachedFormatFile`, `TestLateSalvageReissuesWritesThatWereReportedAsLost`, `TestLateSalvageRepeatsNoReissuedWrite`,
`TestWritesInUnreadableOrphanFilesAreReissuedLater`, `TestLateSalvageAfterAReissueKeepsItsOrphansVisible`, `cases/damage/read_outage_deletes_intact_writes.py`.
