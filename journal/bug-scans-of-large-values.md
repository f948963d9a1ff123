# Short scans over many values of 1 MiB killed a tablet

**Found by** a model tester of the storage core.

**Cause.** Up to 192 value runs could overlap, and an iterator or a compaction holds a block of each. A scan reserved 64 KiB until its first record was read.

**Fix.** A run waits for a compaction once the depth times its largest value reaches 24 MiB. A scan reserves the worst case before its first seek,
and afterwards by the largest value that the index has received.

**Cost.** Values above 128 KiB are compacted more often. A tablet runs fewer first seeks at once. Neither was timed.

**Tests.** `TestRunsWithLargeValuesOverlapWithinTheLimit` and the case `large_values_scan_exceeds_memory`.
