# An event's cursor was resumed forever after a purge

**Found by** a model fixer, in one run of the scenario `purges`. One tablet's watcher got neither an event nor a 410 for the last 32 s, and ended with outdated keys. The tablet's data was right.

**Cause.** A watch that [a purge expires](watch-misses-edit-after-purge.md) signalled that only by a last progress cursor, which the node refuses. The scenario's client keeps only the cursors of events.
Those were still accepted, so each request got 200 and a stream without events. The test shows that acceptance. That it caused this run is inferred, from the code and from the idle tablet's CPU time.

**Fix.** The node remembers the last start or event cursor of such a watch, with its prefix, and refuses it. After a restart that takes one more empty stream.

**Rejected.** Reading up to the first event before the response would delay its headers by a scan of the whole backlog.

**Cost.** Up to 16,384 hashes of 32 bytes in memory, only after such expiries.

**Test.** `TestLastEventCursorIsRefusedOnceAPurgeHasEndedItsWatch`.
