# The fleet view and the status misdescribed devices without a dataset

**Found by** model testers of the operator's tools and of the documents.

**Symptom.**

- A tablet whose grant was forgotten was on no relay's list.
- After `default` had ended, its only relay listed itself as `relay_offline` for good, while it served tablets.
- The status of an erased dataset said that it was ready, and had the only copy of writes.
- The advice of a dataset's health named commands that act on `default`.

**Cause.** Each view took one dataset for the whole node. Device tables belong to datasets, and a tablet without a grant enters none. The status of an erased dataset was read from its closed store.

**Fix.** A relay records such a tablet with the health `no_grant` in the table of `default`, or else of its first dataset. The row spreads and is saved like any other, and is hidden once the tablet has a grant.
The only relay of a dataset is not offline while it has a peer in another. An erased dataset has the health `left`, and is not ready. The advice has `--dataset NAME`.

**Other places.** `acknowledge-loss` names the dataset in its result. In `mobile` the opened node reports the lost writes of all datasets, and acknowledged only those of `default`.

**Cost.** A relay of the previous release shows such a row as an offline tablet, also after the grant. A relay that shares no dataset with the one that was reached does not list it.

**Tests.** `TestFleetListsATabletWithoutAGrantUntilItHasOne`, `fleet_view_omits_tablet_without_grant`, `split_shows_connected_relay_offline`, `left_dataset_status_claims_only_copy`.
`TestEveryEndpointHasItsDatasetScope`, `TestEveryCommandRunsWithDatasets` and `TestEveryMethodHasItsDatasetScope` run each route in a fleet with three datasets, and fail for one that they lack.
