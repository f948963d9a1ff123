# One tablet's carried blocks paused all fetches of a relay

**Found by** a model tester of the core, on real processes.

**Symptom.** A relay took a small state from a tablet at 10 kB/s. A write of another tablet, on a fast link, was not on the relay after 65 s.

**Cause.** The relay paused its fetches for the installation, and only then fetched 1 MiB of the blocks that travel with a tablet's state. Nothing limited that pause.

**Fix.** A relay fetches those blocks before the pause. It requests them for 5 s, and awaits the last reply for 5 s more. The usual fill brings the rest after the installation.
The deadlines outlast a connection, or short connections would never reach the installation.

**Other places.** Each round trip of the last pass also went over the sender's link during the pause, and a silent sender held it for over 20 s. A relay now ends a pause whose replies take over 3 s.
It fetches for that long, up to 15 s, and tries again with twice the limit, up to 60 s. A tablet still pauses for its whole catch-up, since its blocks would repeat the state.

**Cost.** A tablet that leaves while its blocks are being carried, at most 10 s, leaves a complete download that the relay installs only at its return. The writes stay unconfirmed until then.
The installation itself still pauses the fetches, for a time that depends on the relay's disk and not on the sender's link.

**Tests.** `carried_blocks_pause_relay_fetches` (slowest write 0.1 s, one run), `TestCarriedBlocksDoNotPauseTheFetchesOfARelay` and `TestSilentSenderDoesNotPauseTheFetchesOfARelay`.
