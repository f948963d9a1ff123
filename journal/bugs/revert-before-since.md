# A revert undid writes from before its start time

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** Twenty good edits of keys that a device with a fast clock had once written were reverted.

**Cause.** It selected by the version's time, which a superseded version raises.

**Fix.** It selects by the block's time.

**Other places.** The listing, the live versions and the search for the target use the same time. A node that lacks a block has only the version's time.

**Cost.** None.

**Tests.** `TestRevertKeepsEarlierWriteOverAFutureVersion`, `cases/reverts/revert_undoes_writes_before_since.py`.
