# One tablet's state kept another's from a relay

**Found by** a model tester of the core, on real processes.

**Symptom.** A relay took 64 MB of state from a tablet at 5 Mbit/s. A second tablet, with 1 MB of state from another depot, had no write on the relay after 75 s.

**Cause.** A node had one download. It left a sender only by the rule for peers with the same data, which never leaves one of 500 kB/s or more. Where it did leave, each sender replaced the other's chunks.

**Fix.** A relay gives time slices to peers with unrelated holes, each with a download directory of its own. The probes already tell which peer has merged which awaited block, so no message is new.
A waiting download is closed, and resumes by the code of a restart. Peers without a download go first, so several small states do not each wait a slice.
Tablets of one depot share one download as before: slices would transfer the same keys from each.

| Option | Why not |
|---|---|
| Concurrent downloads | It would use all uplinks at once, but every step of the client assumes one sender. It remains the way to make large uploads overlap. |
| Slices with one directory | Each sender replaces the other's keys, so two large states never finish. |

**Other places.** The waiting peer may be the relay's upstream. A verification with a slow peer also blocked every needed state, and now gives way after 10 s.

**Cost.** A slice ends by closing the sender's connection, since only that drops its queued chunks. Its next one begins after the 5 s of the grace period at the earliest.
In the test, two states of about 500 kB took 497 and 604 kB. Up to 8 downloads take disk space, and a restart keeps only the largest.

**What remains.** A peer whose hole is part of the sender's waits for the whole transfer. One that arrives while the sender has been away for over 5 s continues that download, and replaces its keys.

**Tests.** `cellular_state_upload_starves_other_tablet` (8.5 s in one run, against 7.9 s that the finder measured without the first tablet), and the tests in `internal/syncer/downloadslices_test.go`.
