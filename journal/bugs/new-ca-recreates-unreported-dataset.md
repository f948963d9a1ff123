# After a change of CA, a dataset that no device had reported was created again

**Found by** a model reviewer of the [inventories](new-ca-recreates-dataset.md).

**Symptom.** `fleet dataset` on a replaced relay created an empty dataset of an existing name, if it ran before any device with that dataset had connected.

**Cause.** An inventory listed only what its device stored, although every relay had the descriptors of all datasets. And the relay took an unlisted name for a new one, however few devices had reported.

**Fix.** An inventory also lists the void descriptors, those of a restored backup too. So one relay that has kept its disk reports every dataset.
While only tablets have reported, the relay refuses an unlisted name unless the operator passes `--new`.

**Other places.** A later inventory keeps the entries of its predecessor, since the first save under the new CA removes the void descriptors.

**What remains.** A relay that has a `default`, and has met no device with any earlier statement, has the same state and messages as the first relay of a new fleet. That needs the loss of every relay's statements, and either `dagkv init` or a peer that has never had a grant. `--genesis` corrects the descriptor.

**Cost.** One flag, which a fleet that has lost all relays at a change of CA needs for each later dataset. A dataset whose data is gone everywhere keeps its name and stays `joining`, as it does without a change of CA.

**Tests.** `TestRelayReportsADatasetThatItKnowsOnlyFromAVoidDescriptor`, `TestUnknownNameNeedsAConfirmationIfOnlyTabletsReportDatasets`.
