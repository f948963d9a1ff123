# A large datastore batch saved deletes without its put

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** On a full disk, a batch of one put and 20,000 deletes returned `ErrDiskFull`, and 10,000 deletes replicated. A revert did the same, and reported none of its deletes.

**Cause.** The batch was split in map order. The revert passed several blocks to one `Store.Write`, and its handler discarded buffered result lines at an error.

**Fix.** A batch commits its puts first. The revert handler sends its buffered lines before an error.

**Other places.** Call order was rejected, since a rename may delete first. The revert already writes one block per call, and stops at the first error.

**Cost.** The blocks of a large datastore batch no longer share an fsync.

**Tests.** `TestLargeBatchCommitsItsPutsFirst`, `cases/interfaces/refused_datastore_batch_applies_deletes.py`, `cases/reverts/revert_on_full_disk_hides_its_deletes.py`.
