# A case failed now and then, since a background scan found its damage first

**Found by** CI, which failed `rebuild_leaves_relay_wait_open` in its set-up with "the write's arrival on the second tablet".

**Symptom.** The case flipped a bit in a stopped tablet's index, started it, wrote with `wait=relay`, and only then read the damaged value. Sometimes the write never arrived. It discarded the write's response and the logs.

**Cause.** Since layers, a collection sweeps all values after an installation, and again at a start that precedes its end. It found the damage 1 to 6 ms after the start, so the tablet began its rebuild, and rightly refused the write with 503.
The case passed only if its write won that race. With a pause of 3 s before the write it failed every time that was tried, and a stack trace of the report named `sweepValues`.

**Fix.** The product is right. The case now flips the bit after the write has arrived, finds it with `dagkv verify`, and requires the rebuild and a 200 for the wait.

**Failed attempts.** 650 runs on the code before layers could not show it. A replacement that flipped the bit late and then read the value got 200, since the same sweep had filled the cache.

**Cost.** None. A failed case now prints each node's last status, response and log lines.
