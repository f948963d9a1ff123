# A watch that resumed before a damaged block got empty streams

**Found by** a model tester of the storage core.

**Symptom.** After one flipped bit in the log of an offline tablet, 40 of 40 resumed watches returned 200 and ended without an event or an error. The tablet's own later writes never arrived.

**Cause.** The watch failed with `ErrDamaged` after the response headers, and an event stream has no error line.

**Fix.** `Watch` with a cursor first reads the pack at that cursor, and returns `ErrDamaged` itself. A failed stream reports its progress up to the failing read, so the next request meets the same damage, be it in that pack or in a winner's value.

**Rejected.** 410, which would make each mirror scan again although a connected peer repairs the block within seconds. A check of the list of damaged packs alone, which misses a damaged value.

**Cost.** A resumed watch that is behind reads its first pack twice.

**Tests.** `TestWatchThatResumesAtDamageIsRefused`, `cases/feeds/damaged_log_gives_empty_watch_streams.py`.
