# Short scans over many values of 1 MiB killed a tablet

**Found by** a model tester of the storage core.

**Cause.** Up to 192 value runs could overlap, and an iterator or a compaction holds a block of each. A scan reserved 64 KiB until its first record was read.

**Fix.** A run first compacts the earlier ones once the depth times its largest value reaches 24 MiB. A scan reserves the worst case before its first seek,
and afterwards by the largest value that the index has received.

**Failed attempt.** The run at first waited for Pebble's own compaction. A model tester of that fix hung a node with ascending keys whose runs each overlap only the previous one:
the depth grows, but Pebble scores the overlap at one key, and wanted no compaction. `TestChainOfRunsWithLargeValuesIsCompacted` and the case `ascending_large_values_hang_scans` show it.

**Cost.** Values above 128 KiB are compacted more often. A tablet runs fewer first seeks at once. Neither was timed.

**Tests.** `TestRunsWithLargeValuesOverlapWithinTheLimit` and the case `large_values_scan_exceeds_memory`.
