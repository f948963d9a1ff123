# A backup after a change of CA opened `default`

**Found by** a model tester of the operator's tools.

**Symptom.** The restored relay sent a closed `default` to any enrolled tablet.

**Cause.** The mark that an earlier CA had closed it was only in the control file, which a backup omits.

**Fix.** The backup has the mark as `network/default-closed`.

**Other places.** `Set.List` counted and copied under two locks, so a backup could lack a statement that was replaced in between. It now takes one.

**Cost.** One empty entry. A backup that release 2bb644c took in that state has no mark, and equals one of a fleet that never closed `default`.

**Tests.** `TestBackupAfterANewAuthorityKeepsTheDefaultDatasetClosed` and `backup_after_new_ca_opens_default`.
