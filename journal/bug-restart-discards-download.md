# A restart discards a download that replaces a short backlog

**Open.** It repeats a transfer, and loses no data.

**Found** by a model tester, in one run of the scenario `purges` at 537b16b. A tablet was killed while it installed a snapshot, with 76,274 bytes saved.
Its next process received 975 blocks (86 kB), and removed the download.

**Cause.** `download.Client` keeps the sender's name only in memory. After a cut, the tablet pauses its fetches and waits for that sender. After a restart it has none, with two effects:

- A peer continues the download only if it is over `minResumeBlocks` (1,024) ahead. Otherwise the blocks arrive, and `discardUnneededDownload` removes the obsolete chunks.
- The first fetch is sent before the peer's announcement, so some blocks arrive even with a longer backlog. In the test harness, all of 1,048 did.

The download also continues if the relay answers that fetch by proposing a snapshot again.

**Options**, of which none was built:

- A lower `minResumeBlocks` leaves the second effect. It would also resume a download for exactness, or for an unreadable block, as a catch-up, which pauses the fetches.
- Saving the sender and the purpose with the chunks would make a restart equal to a cut. It adds saved state, and pauses a restarted tablet's fetches for up to 5 s. No time remained to test that.

**Test.** `TestKnownFaultRestartDiscardsADownloadForAShortBacklog` shows it with 1,000 blocks. Its controls install the snapshot: after a cut, and after a restart with 65,536 blocks.
