# Samples from an earlier release downloaded stored values again

**Found by** a model tester of the [fix for hidden forks](write-lost-under-hidden-fork.md), which had caused it. With a pruned sender of 10de175, five small writes took 103 s and 12.8 MB at 1 Mbit/s.

**Cause.** That release answers listed keys with their values, and the receiver listed four keys per writer, whatever their size.

**Fix.** If the sender's `Hello` lacks `omits-compared-values`, the receiver keeps only samples whose local values take up to 8 KiB per key and 256 KiB in total.

**Rejected.** Without any samples, no such fork would be found during an upgrade. That release does list an interval without values, but each key would take a round trip.

**Cost.** A download from that release misses a fork that only the dropped samples show. If the sender has replaced a sampled value with a large one, that value still arrives twice.

**Tests.** `TestLargeValuesAreNotSampledFromAnEarlierRelease`, and the case `samples_download_stored_values`.
