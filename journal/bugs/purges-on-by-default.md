# Purges were on by default

**Found by** a model reviewer, who compared the defaults with the promise that a tombstone is never lost.

**Symptom and cause.** Relays purged tombstones after 7 days unless told otherwise. An older edit from a tablet that had been offline for longer then revived the key.
`--tombstone-retention 0`, which reads as "off", meant one nanosecond.

**Fix.** Only a positive retention purges, in the flag and in `Options`. `--retention-age` was off already.

**Cost.** By default tombstones accumulate on every device. docs/performance.md compares the sizes with and without purges.

**Tests.** `TestPurgesNeedAPositiveRetentionOnARelay`, `TestServeDeletesNothingByAgeByDefault`.
