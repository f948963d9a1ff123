# A contact in the future hides an offline tablet

**Found by** a model tester of the clients.

**Symptom.** A relay's clock was a day ahead when a tablet with an unsent write disconnected. After its correction the tablet stayed `reconnecting`, and `stale` omitted it.

**Cause.** The silence was the clock minus `last_contact`, which was negative.

**Fix.** A relay that lists a disconnected device with a future contact notes the time, and reports that instead. It saves and sends the record unchanged, since the wrong clock may be its own.

**Other places.** The conditions, `stale`, the metrics and the page all use that list.

**Cost.** The silence counts from that time, and again from a restart of the relay, so such a device is `reconnecting` for 30 s more.

**Tests.** `cases/clocks/fast_relay_clock_hides_only_copy.py`, `TestFutureLastContactCountsFromItsDiscovery`.
