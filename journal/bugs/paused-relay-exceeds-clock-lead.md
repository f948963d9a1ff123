# Puts on a paused relay dated their key over 0.5 s ahead

**Found by** a model tester of [the reservations of versions](peer-inherits-clock-lead.md), whose entry names this limit.

**Symptom.** A relay with 1,000 puts of one key in progress was paused for 0.7 s, while a second relay put that key. The second relay's next put returned before its version's time, and won against a later offline put.

**Cause.** Commit times are fixed at admission. After the pause they had passed, so the puts committed together after the newer version, each 1 ms later.

**Fix.** Under the commit lock, the store counts the lead that local writes have added to a key. Beyond 0.25 s it refuses a write, which makes a new reservation and tries again. Its caller sees only the delay.
The count omits the lead of a wrong clock, so that [starves no write](clock-lead-starves-batch.md).

**Rejected,** without a trial. A new reservation after each late timer misses the writes that wait behind a stalled fsync, and commits nothing if every timer is late.

**Limit.** An import commits a group of blocks at once, and is not counted. By reasoning, not reproduced: over 500 blocks of one key in a group still exceed 0.5 s if they commit after a newer version.

**Cost.** After a stall, the writes of one key beyond 250 commit at 1,000 a second. An HTTP write that this delays behind a newer one can get 503.

**Tests.** `TestStalledPutsBoundTheClockLeadAfterANewerVersion`, which measured a lead of 914 ms without the fix, and `cases/clocks/paused_relay_exceeds_clock_lead.py`.
