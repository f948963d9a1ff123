# One absent tablet stopped the backups of every relay

**Found by** a model reviewer of the [refusal of such backups](backup-of-refilled-relay-drops-attachments.md).

**Symptom.** A tablet had uploaded a reference but not its content, and never returned. After an upgrade, restore or replacement, each relay's backup of all datasets failed for good.
The only remedy left in the error was to delete the keys that refer to the file. It named none of them, and one may be a whole work order.

**Cause.** The state of a file that may have gone with an earlier disk ended only with its arrival or its last reference.

**Fix.** `dagkv acknowledge-loss --attachments` turns the present files of that state into ordinary pending ones, and the inventory saves that. The error counts the files and names the command with its dataset.
The plain command does not do it, since it is routine after damage. A flag of `backup` was rejected: it would stay in the nightly job, and also cover the next wipe.
An exception for upgrades was rejected too: a relay that was wiped under the earlier release, or has lost `pinned/`, has no inventory either.

**Other places.** A file that is damaged or lost on the relay's own disk still fails backups, as promised for damage.
A relay without room for a file that another one has said that it was "still fetching"; it now names the disk. That message was checked by hand, since it takes a minute.

**Cost.** One parameter. The operator runs the command for each relay and dataset that needs it.

**Tests.** `absent_tablet_stops_backups`, `TestAcknowledgementCoversOnlyTheOldReferencesThatHaveArrived`.
