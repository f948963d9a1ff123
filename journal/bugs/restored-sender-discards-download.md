# A restored sender discards a saved download

It repeated a transfer, and lost no data.

**Found by** a model tester of [an earlier fix](restart-discards-download.md), with `cases/readiness/restored_sender_discards_download.py`. That fix had extended the fault from cuts to restarts.

**How it showed.** A tablet had saved 3 MB of a 5 MB snapshot when its sender was restored from an old backup. It installed that old state, and then received 4.9 MB from another relay.

**Cause.** `chooseSender` chose the last sender by its name, whatever state that had now.

**Fix.** Every choice of a sender for an optional snapshot compares the relay's announced block count with that of the saved target. A relay with fewer blocks gives way to one with enough.
The node waits up to 5 s for such a relay, since the restored one may connect first. A reconnect does not restart that wait. A state that is needed to cross a hole is not deferred.

**Rejected.** Excluding the older relay for good. The target may be lost, and that relay may be the only one.

**Cost.** A download continues only after the relay's first announcement. If the only connected relay is behind the target, the download and the fetches pause for up to 5 s.

**What remains.** If no relay with the target connects within those 5 s, the older state replaces the saved keys as before. So it does if the restored relay has merged as many other blocks meanwhile.

**Tests.** `TestRestoredSenderDoesNotReplaceASavedDownload`, `TestReconnectsDoNotExtendTheWaitAfterARestoredSender`.
