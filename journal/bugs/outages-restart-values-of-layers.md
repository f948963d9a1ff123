# Each outage restarted the requested values of a catch-up by layers

**Found by** a model tester of the core.

**Symptom.** On a link that was up for 8 s and down for 7 s, a tablet that had edited 200 reports received 3.4 MB for 1.1 MB of values, and never converged.

**Cause.** After 5 s without a relay the installation is discarded. The next one listed every value as missing again, although the index had the fetched ones.

**Fix.** An installation takes a fetched value that the index has as located. A collection that is not urgent waits while there is a plan. A discarded installation stores what has arrived, and the next one continues an incomplete value at the same byte, unless the process has restarted.

**Other places.** The merge pass still starts again after such an outage, and `snapshot_bytes` does not count these values.

**Cost.** One lookup for each missing value. Dead values can stay for up to a day longer, unless the disk is low.

**Tests.** `TestInstallationReusesTheValuesOfADiscardedOne`, `cases/snapshots/outages_restart_values_of_layers.py`.
