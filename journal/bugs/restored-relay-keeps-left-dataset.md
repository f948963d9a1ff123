# A restored relay kept a dataset that it had left

**Found by** a model tester of the operator's tools.

**Symptom.** The relay was restored from a backup that preceded its departure from `default`. That dataset stayed `recovering` for good, `/readyz` was 503, and every backup failed.

**Cause.** The relay starts the hand-over again, and races with its own departure, which the peers send back. If that arrives first, they refuse the relay, and a relay never erases a dataset without a hand-over.

**Fix.** A relay that stores a dataset without rights, and has a departure for it, signs one that withdraws that entry. It is then leaving again, and erases the dataset after the usual check.
Erasing on the evidence of the old departure would be shorter, but a backup is restored when disks have been lost, so it may be the last copy.

**Other places.** A tablet that is restored with writes that were unconfirmed at the backup still keeps the dataset until a grant, and its health says so.

**Cost.** One more statement. The fleet view lists the device in that dataset again until it has left.

**Tests.** `TestRestoredRelayRepeatsTheHandOverOfADatasetThatItHasLeft` forces the order. `restored_relay_keeps_dataset_that_it_left` depends on the race.
