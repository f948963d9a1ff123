# A failed open in a read outage counted as damage

**Found by.** A model tester of the storage fixes.

**Symptom.** A relay whose log directory was not cached reported 176,970 intact blocks as damaged until the outage ended.

**Cause.** `RetryFS` probed the disk after a failed read, but passed on the EIO of an open.

**Fix.** An open takes the same retries and probe as a read.

**Cost.** None.

**Tests.** `TestFailedOpenInAReadOutageIsNoDamage`.
