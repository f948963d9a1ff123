# Detecting a rollback without a peer

## The problem

The store recorded the inode and birth time of one empty file. That was wrong in both directions. Restoring `log/` and `index/` beside that
file went unnoticed, and the node served a value older than one that it had acknowledged. And on exFAT under FUSE a remount moved
the inode from 8 to 10, after which an offline node answered 503 until it met a peer.

## Options

| Option | Result |
|---|---|
| A counter in a file outside `log/` and `index/` | It detects a partial restore. A restore of everything restores the counter. |
| The change times of the log's files | No copy preserves them, but `chown`, a relabelling or a backup's hard links change them, and each would lock a tablet out. |
| One file that is renamed to the log's length | A rename sets the change time, which is the only evidence left after a remount. |
| Ignore inodes on FAT, exFAT and FUSE, by the type of the file system | It needs a list of types per operating system, and gives up copies where birth times exist. |
| A new anchor whenever the log has grown, and a name that records its stamp | Built. |

An old anchor no longer exists, so any restore has to create it, and it gets a new birth time, inode and change time. The original is accepted if its
birth time and one of the other two match. The anchor is a directory, since a hard-link snapshot would keep a file alive. The record is a file's name, so
it needs no atomic replacement. FAT rounds times and stores them in local time, so a coarse time may differ by under 2 s and by whole time zones.

A watermark costs two fsyncs, at most every 2 s and only after the log has grown. An idle node writes none.

## Measured

On exFAT under FUSE, the remount that locked the first release out (inode 57 to 10 in the second run) leaves the node ready. That file system reports
no birth time, and its change time is the modification time. So a `cp -a` on it now passes for the original, which the first release detected by
the same inode that made it fail. The kernel's FAT drivers were not available to test.

## Without birth times

Android before version 11 kills an app that calls `statx`, so there the modification time stands in for the birth time. `rsync -a --delete` preserves that time,
and ext4 often gives the restored anchor the inode that the original had freed. The copy then looked like the original after a `chmod`, and served old values offline.

| Option | Verdict |
|---|---|
| The inode's generation number, from `FS_IOC_GETVERSION` | Not built. It would keep `chown` harmless, but Android restricts an app's ioctls, and no device was available to test it. |
| Several anchors whose inodes are in a random order | Not built. It multiplies the cost of each watermark, and only makes a match unlikely. |
| Require the change time where there is no birth time | Built. None of 90 such restores goes undetected. A `chown` or a relabelling now costs an offline tablet its reads until it meets a peer. |

## Limits

- A disk image, a file system snapshot, or an old directory that was kept and is renamed back, has its own intact watermark.
- A copy that was taken from a running node after its last watermark is not detected if that node then crashes before the next one.
