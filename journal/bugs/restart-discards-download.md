# A restart discarded a download that replaces a short backlog

It repeated a transfer, and lost no data.

**Found** by a model tester, in one run of the scenario `purges` at 537b16b. A tablet was killed while it installed a snapshot, with 76,274 bytes saved.
Its next process received 975 blocks (86 kB), and removed the download.

**Cause.** `download.Client` kept the sender's name only in memory. After a cut, the tablet pauses its fetches and waits for that sender. After a restart it had none, with two effects:

- A peer continued the download only if it was over `minResumeBlocks` (1,024) ahead. Otherwise the blocks arrived, and `discardUnneededDownload` removed the obsolete chunks.
- The first fetch was sent before the peer's announcement, so some blocks arrived even with a longer backlog: 16,384 of 65,536 in the test harness.

**Fix.** The progress file has the sender's name if the download is a catch-up from a relay, and the next process requests that sender. Other purposes arise again by themselves.
A node that no longer accepts optional snapshots ignores the name. The field is optional JSON, so the format's number stays.

**Rejected.** A lower `minResumeBlocks` leaves the second effect. It would also resume a download for exactness, or for an unreadable block, as a catch-up, which pauses the fetches.

**Cost.** A tablet that starts with a saved download fetches nothing for up to 5 s if the sender is absent.

**What remains.** Another relay does not continue a download for a short backlog, after a restart or a cut: `TestKnownFaultAnotherRelayDoesNotContinueAShortDownload`.

**Tests.** `TestInterruptedDownloadContinuesBeforeAnyFetch`, `TestRestartedTabletConvergesWithoutItsSender`, `TestRestartWithSnapshotsOffFetchesBlocks`.

**The scenario** `purges` ran twice with the fix, on a loaded machine. Neither run discarded a download, and neither passed. The first found [a stalled watch](event-cursor-resumes-forever.md).
In the second, with that fixed, a relay received 1,042 of 27,055 blocks again: 1.04 copies against a limit of 1.02. That is not fixed.
