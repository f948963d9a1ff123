# The runbook for a stolen relay signed a new, empty dataset

**Found by** a model tester of the operator's tools.

**Symptom.** `fleet dataset` under the new CA created the dataset again on the replaced relay. The nodes with the data never synced again, and their health advised a wipe. No command changed that genesis.

**Cause.** The old descriptors are void, the new fleet directory is empty, and the relay asked nobody.

**Fix.** At its start, a device signs an inventory of the datasets that it stores without a descriptor. That statement spreads among the relays, and `CreateDataset` returns its genesis, or refuses if two differ. A relay that has met no peer refuses too. `--genesis` corrects a descriptor, and the health names it.

**Other places.** A dataset of which no holder had connected had [a later fix](new-ca-recreates-unreported-dataset.md).

**Cost.** A fourth kind of statement, which release 2bb644c ignores, and so does not pass on. A modified device can claim a name before its dataset is created, until it is revoked.

**Tests.** `TestReplacedRelayLearnsTheGenesisAfterANewAuthority`, `TestDescriptorOfARecreatedDatasetCanBeCorrected` and `new_ca_on_replaced_relay_splits_dataset`.
