# The comparison for forks downloaded stored values again

**Found by** a model tester of the [fix for hidden forks](write-lost-under-hidden-fork.md), which had caused it. Two pruned tablets that differed in five small writes took 103 s and 12.8 MB at 1 Mbit/s, and before that fix 0.3 s and 2.7 kB.

**Cause.** The filter understated the counts by four blocks per writer. The sender took those blocks for new, and sent their values. The comparison needs only versions and dots.

**Fix.** The filter has the true counts, and a separate list for the overlap. That list selects keys, and adds no value. A flag in `Hello` says that a sender can decode it.

**Rejected.** The receiver could understate only the counts of blocks with small values. It does not know the size of a value that it has since overwritten, and it would miss a fork of large values.

**Cost.** 3 bytes per `Hello`. A sender of 10de175 is asked for no overlap, so a download from it misses the forks that only the overlap shows, as in that release.

**Tests.** `TestOverlapHasNoValues`, `TestOverlapIsNotRequestedFromAnEarlierRelease`, and the case `overlap_downloads_stored_values`.
