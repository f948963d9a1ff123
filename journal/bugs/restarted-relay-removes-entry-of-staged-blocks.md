# A restarted relay forgot who had sent its staged blocks

**Found by** the fix of [late installations](late-installation-reads-backwards.md), as its remainder.

**Symptom.** A relay restarted with a tablet's staged blocks, and removed that tablet's entry once another relay had its heads. It could merge and show those blocks later, and after a wipe would not wait for the tablet.

**Cause.** A session counts as open until its blocks have merged, but a relay saves no sessions.

**Fix.** A relay that starts with staged blocks, or with a download that is about to be installed, takes every peer with an entry for their sender.

**Cost.** Behind a lasting gap, such a relay removes none of the entries from before its start. Each tablet still removes its own, once a relay has its heads.

**Tests.** `TestRelayKeepsTheEntryOfItsStagedBlocks`.
