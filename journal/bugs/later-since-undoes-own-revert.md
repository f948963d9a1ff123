# A repeated revert of a node's own writes undid the first one

**Found by** a review of reverts.

**Symptom.** A relay reverted its own writes with an age as `--since`. A later run, whose age no longer reached those writes, restored the bad values.

**Cause.** The writes of the first run have the same author, and only a JSON object has a stamp that names the revert.

**Fix.** The node records the time and the hash prefix of each such block in a setting, before and after its commit. A revert with a later `--since` does not select them. One with the same or an earlier time does, and so extends the first.

**Rejected.** A block has no spare field that 2bb644c accepts. Another author name would hide the block from the checks of own writes. An earlier block time would be wrong in the feed, and defeat tickets.

**Cost.** Two small commits per batch of a revert of own writes. The setting has the last 4,096 batches.

**Still open.** The record is local: another node that reverts this one's writes selects the plain values of its reverts like any others.

**Tests.** `cases/reverts/later_since_undoes_revert_of_own_writes.py`.
