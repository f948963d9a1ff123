# One bad sector in a directory prevented every start

**Found by** a model tester of disk faults, on ext4 over a failing block device. With a bad sector in the block of `network/`, `partial/` or `watermark/`, a tablet did not start,
so its unsent writes were stranded. For `network/` that was a regression of the change that keeps unreadable revocation files.

**Cause.** Each user of a directory handled unreadable files, and none an unreadable directory. The same held for `index/` and `copies/`.

**Fix.** A start lists each directory whose content can be recomputed or fetched again, and looks up its entries, with the retries and the test for an outage that file reads have.
If that keeps failing, it creates the empty file `NAME.replaced`, and uses `NAME.1` from then on. Each user already handles an empty directory: the index is rebuilt,
the copies are written again, and a node without a watermark recovers. A replaced directory is removed only once all of it is readable. Copy files are salvaged first,
and a replaced `network/` is kept and read at each start. A relay does not replace `network/` by itself, since it may be the only holder of a revocation.

**Rejected.** A rename of the directory, since a file system may read the bad block for the entry `..`. Taking the highest `NAME.N` that exists as the current one,
since a rebuild removes `index.1`, and a crash then would bring back an outdated `index`.

**Cost.** One `stat` per file in those directories at each start. The start that finds the damage first retries for 10 s.

**Not fixed.** A directory that becomes unreadable under a running node is replaced only by the next start.
The entries of the data directory itself, `log/`, `salvage/`, `orphans/` and `unreadable/` name data that may exist nowhere else, so those are never replaced.

**Tests.** `TestStartReplacesAnUnreadableDirectory` and the others in `internal/store/directories_test.go`, `TestRevocationsOfAReplacedDirectoryReturnOnceItIsReadable`,
the tester's case `bad_network_directory_prevents_start`, and `bad_directory_prevents_start` for the other directories and for flipped bits.
