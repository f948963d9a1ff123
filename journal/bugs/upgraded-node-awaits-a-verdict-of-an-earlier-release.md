# An upgraded node waited for a verdict that no peer of the fourth release can give

**Found by** a model tester of the operator's tools.

**Symptom.** A pruned node whose peers all run 2bb644c stopped merging after one late forwarded edit of a key with over 16 overwrites.

**Cause.** The version is [undecided](../undecided-versions.md), and `collectVerdicts` counts only peers with that capability.

**Fix.** While no peer has that capability, the node takes the state of a relay whose heads it has staged, and which has merged as many blocks as it stores. That state is the relay's result of the same merge.
The installation still checks each version, so the count only avoids a useless download.

**Rejected.** Merging as that release does shows a false conflict until the next verification. Asking for the key's live versions hides a true conflict if the peer has a later write, which failed 3% of the simulator's seeds before.

**Failed attempt.** The first version left the open versions in place once a download was running, and the installation waited for them.

The second compared each announcement with the node's present count, which live writes keep ahead of it. A model reviewer saw tablets behind a real relay of that release wait for a minute, until the writes stopped.
The count is now that of the start of the wait, once the node's own writes up to then are replicated. In the same load of 30 writes/s, they merged again within 5 s.

**Other places.** A recovery's own carriers still wait for an upgraded peer, and so does an installation on a tablet that writes that very key during the download.

**Cost.** One snapshot of the changed keys for each such edit, until a peer is upgraded.

**Tests.** `upgraded_tablet_stalls_behind_earlier_relay`, `TestTabletTakesTheStateOfARelayThatGivesNoVerdict`, `TestTabletTakesStateInPlaceOfAVerdictWhileItWrites`.
