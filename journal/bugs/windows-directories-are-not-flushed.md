# The fsync of a directory did nothing on Windows

**Found by** a model's review of the code. Nothing here has run on Windows.

**Symptom.** By the code, a power loss could undo the creation or the rename of a file after a write had returned.

**Cause.** Pebble's directory ignores `Sync` there.

**Fix.** `fileutil.Disk.OpenDir` opens the directory for appending, and calls `FlushFileBuffers`. That covers every caller.

**Other places.** A file system that refuses the call, such as a network share, behaves as before. Only errors of the disk are reported.

**Cost.** One more handle and flush per directory fsync on Windows.

**Tests.** None can run here. The file is only compiled for Windows.
