# A busy HTTP watch dropped a put that had beaten a patch

**Found by** a model tester of the clients.

**Symptom.** A put of 6 kB won against an offline patch while slow downloads held the budget of responses. The watch never reported it, and its cursor went on.

**Cause.** An event that waits for that budget gives up its value, and reads the key again. It was dropped if the version differed, since a newer winner has its own event. But a read adds a digest to the version of a put that has beaten a patch, and a watch does not.

**Fix.** The event is also sent, as it was, if the value is the same. Another value comes from a new winner or a new merge, and both have a later event.

**Other places.** A get uses the same wait, and returns whatever it has read last.

**Cost.** One hash of each event's value above 4 KiB.

**Tests.** `busy_watch_drops_put_that_beat_a_patch`.
