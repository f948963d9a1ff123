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
  That gap now needs a power loss; see below.

## A watermark before each view

The watermark followed the log by up to 2 s, because it took two fsyncs. After a kill, `rsync --delete` of a copy from those 2 s left it intact, and the node served older values.
A kill loses no directory operation, so only a power loss needs the fsync.

| Option | Verdict |
|---|---|
| Compare the change and modification times of the log after an unclean stop | A plain `cp` over the files gives them the times of an ordinary write. |
| Rename only the watermark's file, and check its own birth time | One rename. But Android has no birth times, and the restored file usually gets the freed inode. |
| A new anchor for each view, without an fsync | A power loss may keep the removal of the old one alone, and each anchor allocates a block. |
| **Two anchors that take turns under ever new names** | Built. The file is renamed to describe the spare, and the old anchor then becomes the next spare. Each step leaves an intact watermark. |

The store calls that after each fsync that extends the log, before it shows the view. `BenchmarkAdvance` takes 32 µs on ext4, and 136 to 190 µs on four cores that eight other processes used.
The directory is still synced at most every 2 s, now with one fsync. A file system that reorders two renames in one directory across a power loss, as FAT may, can leave no intact watermark, and the node then waits for a peer.

## Generation numbers

A `chown` without birth times looked like a restore, since the inode number, the modification time and a new change time are all that either leaves. The stamp now has the inode's generation there, which ext4 and f2fs draw for each new inode.
The earlier reason against it was wrong: SELinux checks `FS_IOC_GETVERSION` as `getattr`, not as an ioctl. That is from reading `selinux_file_ioctl`, since no Android device was available.
A refusal gives the generation 0, and so the earlier rule. `TestChmodIsNoCopyWithoutBirthTimes` runs Android's code path on ext4.
