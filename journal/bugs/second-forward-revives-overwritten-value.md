# A second forward leaves overwritten values as conflicts

**Found by** a model tester of histories.

**Symptom.** One relay forwarded a key while it was cut off, and another forwarded its successor. Both versions stayed live on every node.

**Cause.** A carrier superseded only the versions that the destination had on the forwarder's relay.

**Fix.** The carrier of a version that is new to the destination also names its ancestors in the source, up to the newest 100. The walk ends at a version that the destination knows, whose own carrier has named the earlier ones.
The names of the source's index could not be used, since they have only half of a version's hash prefix.

**Other places.** The carrier of a purged tombstone gets the same ancestors.

**Cost.** The first copy reads the block of each ancestor, and the destination stores their names. That was [too slow](forward-decodes-a-pack-per-version.md), so a large copy now reads the log in passes.
A stale copy that is over 100 overwrites old still stays a conflict until the next forward of its key.

**Tests.** `cases/datasets/second_forward_revives_overwritten_value.py`, `TestForwardedVersionSupersedesAnOlderCopyFromAnotherRelay`.
