# A destroyed format 1 write is not reported behind another tablet

This is open, and no fix was tried.

**Found by** a model tester of storage faults.

**Symptom.** A tablet whose last unreplicated write of the first release was destroyed showed no `lost_writes` while it reached the relay only through another tablet. It reported the loss at its first own connection to a relay.

**Cause, from reading.** The report waits until the node has caught up with its relays, and a ready node needs a session with one for that.

**A possible fix.** Remember that the recovery has passed that point.

**Test.** `cases/destroyed_format_1_write_is_unreported_behind_tablet.py`.
