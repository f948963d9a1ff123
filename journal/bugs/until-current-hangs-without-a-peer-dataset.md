# `until-current` never ended without a dataset, or on the only holder of one

**Found by** a model reviewer of the check before a wipe.

**Symptom.** The check hung on a retired device that had handed everything over, and on a relay whose dataset no other device may hold, such as a `default` after a split.

**Cause.** It waited for a grant in the first case, and for a peer that cannot exist in the second.

**Fix.** A device that has signed a departure and holds no dataset passes once a relay has been connected for 2 s, in which a new grant would arrive. It has nothing to lose, so that time affects no data.
A device that has never had a dataset still waits for its grant, which provisioning relies on. The only holder fails at once with `unavailable`, since its wipe would lose the dataset.

**Other places.** `mobile` and the CLI use the same check. Leaving a dataset always has a relay to wait for.

**Cost.** A script that runs the check on a dataset's only relay before any grant gets an error, where it used to wait for the grant.

**Tests.** `TestWaitUntilCurrentApprovesADeviceThatHasLeftAllDatasets`, `TestWaitUntilCurrentFailsOnTheOnlyHolderOfADataset`.
