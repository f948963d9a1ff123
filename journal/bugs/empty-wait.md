# An empty `wait` did not wait

**Found by** a model tester of the HTTP API, as a lead.

**Symptom.** `PUT /v1/kv/a?wait` returned 200 before any relay had the write.

**Cause.** An empty parameter was taken for an absent one.

**Fix.** It gets 400, and nothing is written.

**Other places.** An import and the CLI's `--wait ""` had the same fault. An empty `after` stays valid, since it stands for no earlier write.

**Cost.** None.

**Tests.** `TestWaitWithoutValueIsRefused`, `cmd/dagkv/testdata/scripts/changes.txtar`.
