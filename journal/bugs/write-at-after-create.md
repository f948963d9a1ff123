# WriteAt was used on files from Create

**Found by** a model's review of the code.

**Symptom.** None yet. Pebble's `vfs.File` promises `WriteAt` only after `OpenReadWrite`, so an update of Pebble could have broken it.

**Cause.** The journal, the file store, the log and the value cache call it on a file from `Create`.

**Fix.** `fileutil.Disk.Create` reopens the new file with `OpenReadWrite`, which covers every caller.

**Other places.** The simulator's file system supports it after either call.

**Cost.** One more `open` and `close` per created file.

**Tests.** None can fail with the present Pebble.
