# Open: an offline edit that is older than a delete becomes the value after the purge

**Found by** a model's review of purges. It needs a `--tombstone-retention` that is shorter than a device's absence.

**Symptom.** A key reads as deleted, and later has an edit that precedes the delete. Before the purge, that edit would have been a conflict below the tombstone.

**Cause.** The purge has removed the tombstone against which the edit would lose.

## Attempt: purge only what every device has passed

The root's barrier also required an announcement from each device that it has met and that is not revoked. That prevents the purge, and so the wrong value.
Of 18 cases with purges that were run once on that build, 13 failed, each in its wait for a purge while a device was away. `revert_deletes_late_edit_after_purge` is one, and its set-up also requires that the older edit wins.

It was withdrawn. It breaks the promise that a key with only tombstones of that age is purged on every node, on which the erasure of key names and the bound on a tablet's disk rest. With 4,000 tablets, one is always away.
A device that the relays have never met, or a restored image, would still pass the barrier.

That barrier already held only while a known device had not passed the delete. No narrower one exists, since the absent device is the one with the edit.
Keeping the marker until then, and letting it beat the edit, was not built: the set-up of the same case requires that the edit becomes the value.

## No rule can decide it after the purge

Two executions differ only in the time of the delete. An offline tablet edits key A at time 20. The depot deletes key B at time 40, and A at time 10 in the first execution and at 30 in the second. Both are purged, and the markers collected.

Every replica then has the same versions, counts and time limit in both, and the tablet has the same block. In the first the edit must be the value, and in the second it must lose.
Only a time per purged key tells them apart, and that is a tombstone. A relay with all history could find it in its log, but a pruned one cannot, and both must reach one state.

So a purge that does not wait for absent devices cannot order their edits. The default purges nothing. With the option, the edit is kept as the value, since dropping it would lose a saved write in the first execution.

**Tests.** `TestEditThatArrivesAfterThePurgeIsTheValueOnEveryNode`.
