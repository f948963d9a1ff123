# A conditional put misses a patch that has lost to a put

**Found by** a model tester of histories.

**Symptom.** With a put as the winner and a late patch as its conflict, `If-Match` accepted the outdated `ETag` of the document, which dropped the patch unseen, and refused the current one.

**Cause.** `/v1/kv` and conditions covered all live versions only if the winner had stamps.

**Fix.** `Get` and scans return the combined version if any live version has stamps, and a condition then requires it. For a winning JSON object the commit compares all versions, so a patch cannot slip in after that check.
`If-Match` also accepts the tag of `/v1/documents` for a key whose losers are puts.

**Other places.** The same holds for a delete, as the winner or as the conditional write.

**Cost.** A read of a key with conflicts also reads the losing values. A watch event still has the winner's own version, so a condition with it fails until the caller reads the key.

**Tests.** `cases/documents/conditional_put_misses_patch_that_lost_to_a_put.py`.
