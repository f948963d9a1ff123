# 600 watches of a large value killed a tablet

**Found by** a model tester of the HTTP API, on 32 cores.

**Cause.** The live heap was 50 MB, which is near the soft limit. The watchers allocated 4.3 GB in six writes: copies of the value, and privately decoded packs.
The inferred mechanism is that the runtime caps the collector's CPU time in that state, and stops slowing allocations.

**Fix.** In a process that called `LimitTabletMemory`, a reader that allocates 32 KiB or more waits for a collection if the heap is above 88 MiB. It holds its slot meanwhile.
The peak is 148 MiB in one run.

**Failed attempt.** Taking the response's lease before the copy of the value needed a new option of `Watch`, and the peak was still 472 MiB. Leases bound live bytes, not garbage.

**Cost.** Large reads wait for collections while the heap is above 88 MiB, which ordinary use does not reach.

**Tests.** `TestLargeReadsCollectGarbageAboveTheHeapLimit` and the case `watches_of_large_value_exceed_memory`.
