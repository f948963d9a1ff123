# A revert of a runaway device ran for minutes

**Found by** a model tester of the change feed and reverts.

**Symptom.** A revert of 2,000 keys with 200 selected versions each wrote nothing in 60 s.

**Cause.** Planning followed each key's versions alone, and decoded a pack for each.

**Fix.** The pass that lists the keys also records, for each, what its chain of selected writes supersedes. Planning skips the chain.

**Cost.** Up to `MaxResultBytes` of further memory. Keys beyond that are planned version by version.

**Tests.** `TestRevertDoesNotReadEachSelectedVersion`, `cases/reverts/revert_of_runaway_device_hangs.py`.
