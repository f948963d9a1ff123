# An error within a gap of the change feed left a mirror wrong for good

**Found by** a model tester of the clients and connectors.

**Symptom.** A relay was stopped while it sent a reset. The mirror continued on another relay, and lacked 29,738 of 29,990 keys.
A new mirror whose first gap was cut short kept keys that were deleted and purged before it resumed.

**Cause.** A cursor precedes every error, so the consumer saved the partial gap with the cursor from before it. That cursor no longer described the consumer's keys:
they were discarded, or it had some although its cursor was empty.

**Fix.** Such a cursor has `needsReset`. On any node, the next gap is then a reset, and without one a reset follows the stored blocks.

**Rejected.** Sending no cursor breaks the promise that one precedes each error, on which a consumer that applies each line at once relies.

**Cost.** One more listing of the prefix after such an error, and two bytes in that cursor.

**Tests.** `TestCursorAfterAnInterruptedGapGetsAReset`, `cases/feeds/interrupted_reset_empties_mirror.py`, `cases/feeds/interrupted_gap_leaves_deleted_keys_in_mirror.py`.
