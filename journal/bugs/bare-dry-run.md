# A revert with a bare dry_run wrote

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** `POST /v1/revert?...&dry_run` deleted keys.

**Cause.** An empty boolean parameter meant false.

**Fix.** It gets 400.

**Other places.** So do a parameter that is repeated with different values, a revert with parameters in its body, and a batch with the field `dry_run` or `after`. Each was ignored. Empty booleans of reads still mean false.

**Cost.** Those requests are refused.

**Tests.** `TestAmbiguousRequestChangesNothing`, `cases/reverts/dry_run_without_value_reverts.py`.
