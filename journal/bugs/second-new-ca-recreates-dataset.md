# A second change of CA made a relay forget the datasets of others

**Found by** a model reviewer of the [inventories of void descriptors](new-ca-recreates-unreported-dataset.md).

**Symptom.** A fleet changed its CA twice before `fleet dataset`. The surviving relay then created an empty dataset under the name of one that only an offline tablet had.

**Cause.** The first change had moved the void descriptors into the relay's inventory, and the second made that void too.

**Fix.** A start also takes the entries of the device's own void inventory. A void descriptor of the same name has priority.

**Other places.** A restored backup passes through the same function.

**Not fixed.** A tablet that has lost its statements signs an inventory too, and the relays take that for a change of CA. Each later dataset then needs `--new`.
A retraction by the tablet would not survive a second restart, so the inventory needs a field for its reason.

**Cost.** None.

**Tests.** `second_new_ca_recreates_dataset`. `damaged_tablet_blocks_new_dataset` is expected to fail.
