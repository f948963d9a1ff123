# A tablet stops merging after an installation of layers

**Found by** the promise checker, in `scenarios/audit-1000.yaml`: one of 1,000 nodes, in a run with 2,145 installations.

**Symptom.** Within 5 s of an installation, the tablet stopped merging for the remaining 100 s. It kept its source, used no CPU time, served reads and writes, and did not stop on SIGTERM.
That fits a session whose reader or handler is blocked while it counts a queued fragment, since the scheduler then takes the tablet itself for the bottleneck.

**A possible cause.** The harness killed the process without its goroutines, so this comes from reading the code. A receiver reserved memory for a compact pack by parsing its payload as a stored one.
About 1% of the payloads gave a size of 0.5 to 2.5 MB that way, and the field allows 5.3 MB. A pack that lacks a base kept its reservation while the handler decoded the packs behind it, which reserve from the same 8 MiB.
Two such sizes above that sum block the handler for good. Missing bases are frequent after an installation, but in 26,000 generated payloads none was large enough, so **this may not be the cause**.

**Fix.** A payload that does not parse has the size 0, and a pack gives up its reservation before it waits for values. A node that outlasts SIGTERM in the harness now gets SIGQUIT, so its log has its goroutines.

**Ruled out by reading.** The accounting of the session's queue, nested read slots, the lock of the parsed models, and the back pressure of the memtable, which would have stopped later checkpoints too.

**A second audit** found no other cause. The tablet served reads, writes and its status, so the locks of the store and of the replica were free.
That leaves the waits of a session: its queue, the decoding budget, the read-ahead of bases, and the work lock of the layers. Each one's holder ends without the waiter.
A throwaway build with a lock-order detector then ran a relay and 12 tablets in one process, with random cuts and local writes: 470 installations and 174 missing bases in 5 minutes.
No tablet stalled. The only report was the lock that the value cache passes to its loader, which is no inversion. A fault as rare as this one would probably have escaped that run.

**Cost.** None.

**Tests.** `TestCompactPayloadsHaveNoRawSize` shows the false sizes. `TestPackThatAwaitsValuesHoldsNoMemoryOfLaterPacks` gives a pack such a reservation, and blocks without the fix. The stall did not recur in four later runs of that scenario, or at full size.
