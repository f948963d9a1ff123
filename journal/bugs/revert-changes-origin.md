# A revert stopped the patches of a document from merging

**Found by** a model tester of reverts, documents and purges.

**Symptom.** After the revert of a patch of an order that was created by a put, an offline patch of it became a conflict, and the next patch removed it.

**Cause.** The origin of a plain value is the time of its version, and the restored value has a new version.

**Fix.** If a live version is a patch, the restored object gets stamps that name its first origin.

**Rejected.** Stamps on every restored JSON object would change the bytes of values that no one patches. So after a selected put or delete the object is restored as it was, and a late patch is a conflict, as it would have been with that write.

**Cost.** `Get` of such a key shows `_dagkv`, as it did before the revert.

**Tests.** `TestRevertOfAPatchKeepsTheOrigin`, `cases/reverts/revert_changes_document_origin.py`.
