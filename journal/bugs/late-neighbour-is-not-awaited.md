# A replaced disk ignored a tablet that connected late

**Found by.** A model tester of the upload barrier.

**Symptom.** A wiped tablet or relay returned an older value, although the tablet with the newer one had been connected for up to 18 s. That tablet had connected 7 s after the first peer.

**Cause.** The contacts froze after 5 s, and only a contact was checked for a mark of the device.

**Fix.** A tablet that remembers the device becomes a contact whenever it connects. The wait still ends, since those tablets are finitely many and each has one frozen target.

**Rejected.** One upload cutoff of a relay for itself, at the end of its barrier. It misses the tablets that connect while that cutoff is open.

**Cost.** A replaced relay waits for the backlog of every such tablet that connects during its catch-up, and 15 s for one that leaves. That included offline writes, which was [a bug](offline-writes-of-late-tablets-block-recovery.md).
A replaced tablet waits without a timeout for one that leaves before its target is reached, as it did for an early one.

**Tests.** `TestLateTabletIsAwaitedOnlyIfItRemembersTheDevice`, `cases/readiness/late_neighbour_is_not_awaited.py`, `cases/readiness/replaced_relay_ignores_late_tablet.py`.
