# A saved write gets an error that invites a retry

**Found by** a model tester of the clients.

**Symptom.** A node stopped while an addition waited with `wait=relay`. The client got 503 `closed`, repeated the request, and the counter had the addition twice.

**Cause.** The error had the class of whatever had ended the wait.

**Fix.** Every failed wait of a saved write is 504 `timeout`, with the cause in its message.

**Other places.** A revoked token gave 401, and a dataset that was left 404. Attachments use the same function.

**Cost.** A client learns of a revoked token at its next request.

**Tests.** `cases/abandoned_writes/saved_addition_is_answered_with_retry.py`, `TestRevocationEndsWritesAndReportsWhatIsSaved`.
