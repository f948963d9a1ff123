# A seeded tablet kept the datasets of other depots

**Found by** a model tester of datasets.

**Symptom.** A tablet that started from its relay's backup stored every dataset for good. It was never current, and refused backups.

**Cause.** Only a dataset that the grant names as ended was erased. A grant that omits one proves nothing, since the directory may have writes from before a new CA. The relay's journal also passed for the tablet's.

**Fix.** A restore marks each dataset with its origin, until that is ready with rights. A tablet erases a marked dataset without rights, unless it has unsent writes of a tablet. It waits until another dataset is current, because its grant is often newer than the backup. `force-ready` does not open a relay's dataset on such a tablet. A restored dataset without rights is archived as it is.

A first attempt hid those datasets while it waited. The node then listed less than it stored, and the case failed.

**Other places.** A relay keeps such datasets: it may be the replacement that the next descriptor names.

**Cost.** A tablet that becomes current in `default` before it is granted a dataset downloads that one again. A directory that release 2bb644c has restored has no mark, and its relays' backups do not say whose unsent writes they have.

**Tests.** `TestSeededTabletKeepsOnlyWhatItsGrantNames` and `seeded_tablet_keeps_other_datasets`.
