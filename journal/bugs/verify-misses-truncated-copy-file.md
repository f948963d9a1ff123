# Verify passed a truncated copy file

**Found by.** A model tester of the storage core.

**Symptom.** `verify` answered ok for a file in `copies/` with 0 bytes. Its name still stood for the copies, so nothing wrote them again. Later bit flips in the log and the index then lost 9,309 acknowledged writes.

**Cause.** `CopyFiles.IsDamaged` checked only the frames that existed, so a file that ended at any frame boundary passed.

**Fix.** The pack of the last frame must end at the position in the file's name. The name is made from that pack in every release.
caf0db8 skipped a pack that it could not read, and kept it in the name. If that pack was the last, the file lacks a copy that its name claims, and is now written again too. This follows from the code.

`verify` also printed Pebble's `<corruption detail carrier>`, and the log line of a failed compaction had its stack trace. Both now use `OmitDetailCarrier`. The log line has no test.

**Cost.** `verify` decodes one record header per copy file.

**Tests.** `TestVerifyReplacesATruncatedCopyFile`, `TestProblemOmitsTheDetailCarrier`, and the case `verify_misses_emptied_copy_file`.
