# A pending withdrawal repeated count requests without end

**Found by** a model tester of [withdrawals on a full disk](full-disk-hides-withdrawal.md).

**Symptom.** The relay that had confirmed a full tablet's writes was revoked. After the upload to another relay, the idle tablet received 2.2 MB in 10 s, and `unreplicated_blocks` alternated between 0 and 3.

**Cause.** Until a withdrawal is committed, only the session's counts show that another peer has the blocks. A writer that they confirmed was no longer listed,
so the next `Counts` message omitted it. That message replaced all counts, which made the writer unconfirmed and listed again.

**Fix.** A session keeps the latest count of each writer of the outbox.

**Rejected.** Listing every writer with a pending withdrawal could exceed the 16 writers of a request.

**Cost.** At most one count per outbox entry and session.

**Tests.** `TestPendingWithdrawalRepeatsNoCountRequests`, `cases/confirmations/pending_withdrawal_repeats_count_requests.py`.
