# A suspended scan failed at its first conflict

**Found by** a model tester of the core, with a mixed load on real processes.

**Symptom.** A scan ended with the internal error "cannot Clone a closed Iterator" at a key with several versions, if the read budget had suspended it before.

**Cause.** The filter of [named versions](read-shows-named-version.md) kept the scanner's first state iterator, which `Suspend` replaces and closes. Pebble reuses closed iterators, so the filter could also clone that of another view or goroutine. No release has the filter.

**Fix.** `Suspend` gives the filter the new iterator, and closes its reader, whose index blocks no lease covered.

**Other places.** A read of one key closes its filter before it releases its iterator. A pin has no filter.

**Cost.** One clone for the first conflict after each suspension.

**Tests.** `TestSuspendedScannerReadsConflictsAndOmitsNamedVersions`, `suspended_scan_fails_at_conflict`. The first version of the unit test passed without the fix: after one suspension, the closed iterator had become the scanner's iterator of values.
