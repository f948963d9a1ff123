# A delivered format 1 write was reported as lost

**Found by** a model tester of the storage core, as a regression of [the report of its loss](destroyed-format-1-write-is-not-reported.md).

**Symptom.** A relay received a tablet's last write of the first release, and the link failed before the confirmation. After the upgrade, damage destroyed that block and the index on the tablet.
The tablet regained the value in a snapshot, and reported `lost_writes`.

**Cause.** "Not found by hash" counted as lost, but no lookup finds a format 1 block behind the legacy horizon.

**Fix.** A node with such a horizon first asks its peers for the block: a relay or its upstream peer with the `on-relay` query, and any other whether it has merged it. It reports the loss if each denies or refuses.

**Rejected,** by reasoning: a key and a version in `LASTWRITE1`. That changes the file, and proves nothing about an overwritten key.

**Limit.** The report is still false if every node in reach has the block only behind its own horizon.

**Cost.** One query per connection until the answers are complete. The report waits for them, and so for a connection.

**Tests.** `cases/upgrades/delivered_format_1_write_is_reported_lost.py`. `cases/upgrades/destroyed_format_1_write_is_reported_after_snapshot.py` shows that a real loss is still reported.
