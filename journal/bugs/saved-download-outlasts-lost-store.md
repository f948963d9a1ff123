# A saved download was installed into a store that was lost meanwhile

**Found by** a model tester of the core.

**Symptom.** The tablet was `current` with the relay's heads, and had none of the keys that were unchanged since its old log.

**Cause.** The chunks omit what the log had, and only a rebuild removed them. A store that had lost all its files opened as a new one, without a rebuild.

**Fix.** Each save records the length of the log and its last block. A start discards the download unless the log has that block at that position, or has pruned it.

**Other places.** The same check covers a lost newest segment, and an older copy that is restored over the directory. A saved plan of layers needs none: each installation looks up the starting cut in the store.

**Cost.** One lookup at a start. The format stays; a download of release 2bb644c is checked by its lengths only.

**Tests.** `TestDownloadIsResumedOnlyOnTheLogThatItBeganOn` and `saved_download_outlasts_lost_store`.
