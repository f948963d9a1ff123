# The client hid a saved batch after a relay timeout

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** For 3,000 operations it returned no result, and an error that was no timeout.

**Cause.** It read 64 KiB of an error, which lists one version per operation.

**Fix.** The limit has room for the largest batch.

**Other places.** The CLI uses the client.

**Cost.** Up to 706 kB per error.

**Tests.** `TestRelayTimeoutReturnsTheLargestBatch`, `cases/interfaces/client_hides_saved_batch_after_relay_timeout.py`.
