# A peer took the lead of concurrent puts for a wrong clock

**Found by** a model tester of [the wait for a local lead](long-import-returns-before-its-versions.md).

**Symptom.** 3,000 clients put one key on a relay. A put on a second relay then returned 2.6 s before its version's time, and won against a later offline put. All clocks were correct.

**Cause.** The versions of a key are at least 1 ms apart. Puts committed at once and waited afterwards, so peers saw a lead of over 0.5 s, for which no write waits. Only imports delayed their commits.

**Fix.** One rule in the store replaces that of imports. Each write reserves 1 ms for each of its keys, and commits at most 0.1 s before the end of its reservation. It holds no lock meanwhile.
An operation that names versions is exempt, since only one of any concurrent ones succeeds.

**Two consequences.** A put can now wait for longer than the grace period of its race guard, behind versions that are dated after that period. The guard therefore judges a local unconditional write by its start.
The first attempt also kept the reservations of canceled writes, so retries could prolong the delay without bound. The delay is now at most 1 ms for each write in progress.

**Rejected,** without a trial. A delay until the key's actual lead is small [starves conditions after a fast clock](clock-lead-starves-batch.md). A sleep under the commit lock delays all other keys.

**Limit.** The rule bounds the rate at which one node admits writes, and does not read the key's lead. By reasoning, not reproduced: bursts on over five nodes can add up to 0.5 s,
and so can over 500 writes that a stall has held, if they commit after a newer version.

**Cost.** Beyond 100 writes of one key in progress, each becomes visible 1 ms later. Beyond about 1,100, an HTTP write can get 503 if a patch, a conditional write or another node changes the key meanwhile.

**Tests.** `TestConcurrentPutsOfOneKeyBoundItsClockLead`, `TestRaceGuardDatesAQueuedPutByItsStart`, `TestReleasedReservationsDelayNoWrite`, `cases/clocks/peer_inherits_clock_lead.py`.
