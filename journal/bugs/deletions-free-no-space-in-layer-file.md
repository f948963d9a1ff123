# Deletions freed nothing on a full tablet whose values were in a layer file

**Found by** a model tester, with real processes.

**Symptom.** The operator deleted 65% of the keys. The tablet merged that, and stayed full.

**Cause.** A file goes only after its live values have moved into the index. That move could use a quarter of the reserve, although half of it exists for such work, and it waited until half of the file was dead.

**Fix.** On a full disk, a file is also collected if that frees a quarter of it, and the move may then plan with three quarters of the reserve.

**Other places.** After a restart during the move, the estimate counted the moved values again, so the rest no longer fitted. A collection on a low disk now omits them.
One that has removed a file and kept another is repeated, since a full tablet has no further write to start it.

**Still open.** A file whose live values exceed that space. Work orders take five times as much in the index, so that is the usual case for them.
Holes punched into the file would fail its checks and its backup, and a rewritten file needs the same space and new references.

**Cost.** Local writes, except deletions, can fail during the move. A collection on a low disk reads the values of the index once more.

**Tests.** `deletions_free_no_space_in_layer_file`, which recovered in 60 s, the pause between two collections. `TestFullDiskUsesItsReserveToFreeALayerFile`.
`TestKnownFaultFullDiskKeepsALayerFileWithManyLiveValues` shows the remainder.
