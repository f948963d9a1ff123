# A tablet that had restarted offline dialled 20 s apart, whatever its backlog

**Found by** a model developer, from the code of the [shorter rounds](../short-absences.md#the-wait-for-a-dial).

**Symptom.** After an hour away, a dial after up to 20 s and a backlog of 43 s exceeded the promised 60 s.

**Cause.** The planner counted the time offline from its start, and from each network change.

**Fix.** A network change no longer resets that time. A node that starts with blocks assumes the largest backlog until it reaches a relay, so its rounds are at most 10 s apart.
Saving the time was rejected: it would cost periodic writes while connected, and trust the clock.

**Other places.** The 2 minutes at the full rate still start again, which only adds dials.

**Cost.** A tablet that starts offline dials up to twice as often in its first hour.

**Tests.** `TestTabletThatRestartsOfflineLeavesTimeForAnyBacklog`. It uses the planner alone; no run with real processes lasted an hour.
