# A restart reissued the writes of a kept file a second time

**Found by.** A model tester of the read outage fixes, on ext4 over a block device with bad sectors.

**Symptom.** After a repair that truncated over 16 writers, a restart revived a deleted value and reported an acknowledged loss again.

**Cause.** Each start ingests the files in `unreadable/`. Only the truncated outbox entry kept their blocks out, and the outbox had evicted it.

**Fix.** The checks for given-up blocks also read evicted entries, and a salvage does not revive a writer whose evicted entry is truncated.
A rebuild of the index forgets those entries, so a truncation is also saved as the name of an empty file beside the kept files.

**Cost.** One index lookup for each salvaged local block of an evicted writer, and one empty file for each truncated writer.

**Tests.** `TestKeptFileIsNotReissuedAgainAfterItsWriterIsEvicted`, `cases/damage/kept_file_is_reissued_again.py`.
