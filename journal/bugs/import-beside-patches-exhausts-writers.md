# Patches beside an import used up a document's writers

**Found by** a model tester.

**Symptom.** Each of a client's 300 additions added a writer, while an import added to the same counter.

**Cause.** A row is dated when it was sent. That was over 1 s before the process's last dot, so the row started a writer, which the client then moved to the present.

**Fix.** A patch with only additions is dated no earlier than the key's winner, since its time decides nothing. Any other late patch uses a second writer of that key.

**Other places.** Dating every row so was rejected: an abandoned patch would then win against a later one from another node. An import that sets members of one key in over 1,000 rows of one age still adds a writer per 1,000 rows, and two such imports of different ages can displace each other's writer.

**Cost.** A process can be two writers of a document.

**Tests.** `TestLateRowsBesidePatchesAddAtMostOneWriter`, `cases/imports/import_beside_patches_exhausts_writers.py`.
