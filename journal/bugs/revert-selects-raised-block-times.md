# A revert undid writes from up to a minute before its start time

**Found by** a model tester of the fixes to reverts.

**Symptom.** A revert undid 37,000 readings of one key that had been written before `--since`, with correct clocks. It did the same to edits over the versions of a clock that was 50 s ahead.

**Cause.** A revert selects by the time of the block, which a superseded version raised by up to 60 s. Each overwrite within one millisecond added another.

**Fix.** A block always has the time of the clock.

**Other places.** A node that lacks the block of a live version knows only the version's time, so it now skips the key. Blocks that earlier releases wrote keep their raised times.

**Cost.** That of [the same change for batches](small-clock-error-spreads.md).

**Tests.** `TestRevertKeepsFrequentWritesBeforeSince`, `cases/reverts/frequent_writes_extend_revert.py`, `cases/reverts/small_clock_error_extends_revert.py`.
