# An empty relay adopted the dataset of any tablet

**Found by.** A model tester of access control.

**Symptom.** A replaced relay reached its seed 5 s late. It took the dataset of a tablet on which `dagkv init` had been run by mistake, served those values, and refused the fleet.

**Cause.** An empty store accepted the first genesis block from any enrolled peer.

**Fix.** A tablet's `Hello` says that it has seen no relay serve its dataset. An empty relay with seeds refuses such a tablet, unless a peer that it has dialled is empty too.

**Rejected.** Taking the dataset from seeds only: tablets must refill a relay whose seeds are gone. A dataset in the credentials needs every device to be enrolled again.

**Limits.** Nothing tells two datasets apart that have both had a relay. An empty tablet still takes the dataset of its first peer.

**Cost.** A relay whose seeds are all down does not join from a tablet that has never met a relay. One optional field.

**Tests.** `TestEmptyRelayTakesNoDatasetFromATabletThatHasMetNoRelay`, `TestEmptyRelaysTakeTheDatasetOfTheFirstTablet`, `cases/readiness/replaced_relay_adopts_other_dataset.py`.
