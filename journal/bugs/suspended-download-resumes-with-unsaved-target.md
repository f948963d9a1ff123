# A suspended download resumed with another target than its sender's

**Found by** a model reviewer of [the time slices](state-upload-starves-other-tablet.md), by reading. A test of the syncer showed it; it was not run on real processes.

**Symptom.** A relay's download had received a later target, and could not save its progress. It was then suspended for another peer's state.
It resumed with the heads and the context of the earlier target, and took its keys from the sender's later view.

**Cause.** The suspension ignored a failed save, and kept the digest of the target in memory. The sender had that view, so it confirmed the resumption and sent no target.

**Fix.** After a failed save the suspended download has no digest. The sender then sends its target, and the download handles that like any change of the target.

**Other places.** A restart takes the digest from the saved progress.

**Cost.** None without a failed save. With one, the sender may choose a newer view.

**Tests.** `TestSuspendedDownloadDoesNotResumeWithAnUnsavedTarget`.
