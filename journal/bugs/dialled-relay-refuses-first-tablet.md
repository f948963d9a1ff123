# A new fleet's relay refused the tablet on which `dagkv init` had run

**Found by.** A model tester of the fix for [an empty relay's dataset](empty-relay-adopts-other-dataset.md).

**Symptom.** Two empty relays were seeds of each other. The one that had been dialled refused the initialized tablet, so the fleet had no dataset.

**Cause.** Only an outbound connection counted as a seed that had answered, and two relays share one connection.

**Fix.** Any connected empty relay counts.

**Cost.** An empty relay that another empty relay has dialled accepts such a tablet while its own seeds are down. The dialling relay already did, and passed the dataset on.

**Tests.** `TestDialledEmptyRelayTakesTheDatasetOfTheFirstTablet`, `cases/readiness/initialized_tablet_is_refused_by_new_fleet.py`.
