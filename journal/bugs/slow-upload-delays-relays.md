# A slow upload of a backlog delays writes between relays

**Found by** a model tester of the transfer protocol, as a lead on [an earlier fix](healed-site-sends-backlog-twice.md). `cases/transfers/slow_backlog_upload_delays_relays.py` shows it.

**How it showed.** Two tablets forwarded different backlogs to two relays at 20 kB/s. Unrelated writes took up to 10.3 s between the relays.

**Cause.** During the upload of a backlog, a relay refused every claim of another relay, whatever its blocks. That stream then waited for the lease, with all live writes behind it.

**Fix.** A claim is refused only if it has a block of a writer whose head the upload brings, and only in the upload's first 0.5 s, or 2 s from 1 MiB/s on. It is retried without the lease.
Once another relay delivers the upload's heads, the relay closes the tablet's connection.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Only granting every claim again | 768 duplicates of 1,200 blocks in `TestBacklogOfARelayWaitsForTheSameUpload` |
| No wait, and a Stop at the upload's first duplicates | A fast tablet has up to 4 MiB in flight. `healed_site_sends_backlog_twice` failed with 1.12 copies, and 2 of 96 rounds of a variant had 425 and 884 duplicates. With the wait, none of 96 had any. |
| That Stop in addition to the wait, for two slow tablets with one backlog | The same 1,248 duplicates of 1,500 blocks, or 989 with a pause of 2 s after it |

**Cost.** A relay can receive most of a backlog twice if slow tablets forward it to different relays: 1,248 of 1,500 blocks in the Go test, against none with the long wait and 762 with no wait.
That is the lesser fault, since it delays no other write.

**Not changed.** A catch-up between relays of over 1,024 blocks needs the lease, and waits for an upload's time slice and drain.

**Tests.** `TestSlowUploadDelaysNoWriteBetweenRelays`, `TestFastUploadAndTheRootDeliverABacklogOnce`, and for the cost `TestKnownFaultSlowTabletsUploadOneBacklogToTwoRelays`.
