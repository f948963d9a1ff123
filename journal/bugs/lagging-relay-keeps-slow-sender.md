# A lag of 257 blocks kept a slow snapshot sender

**Found by** the author of [an earlier fix](one-more-block-keeps-slow-sender.md), as its cost. A model tester of that fix found the other two symptoms.

**Symptom.** A tablet downloaded 8 MB at 20 kB/s, although a fast relay had all but 300 small blocks of it (`lagging_relay_keeps_slow_sender`).
It stayed slow after that relay had caught up (`caught_up_relay_gets_no_trial`). A download that needed 34 s took 79 s and 2.3 times the bytes, since it moved to an equally fast relay that lacked 250 large blocks (`near_relay_trial_repeats_download`).

**Cause.** The limit of 256 missing blocks was absolute, whatever the download had left to do. `ReviewSender` did not know that limit either:
it closed the sender's connection for a relay that `preferTargetHolder` then rejected, and never tried that relay again.

**Fix.** `findFasterSender` skips a relay that would be rejected. Any relay behind the target is tried only if the download may take 40 s more at its measured rate.
It may lack over 256 blocks if that part of the backlog is at most a quarter of the remaining part of the download. The download returns unless that relay is 1.5 times as fast.

**Rejected, by reasoning.** A trial at any distance below some rate: a restored relay that connects late would replace nearly all saved chunks.

**Cost.** Block counts do not tell how many keys the missing blocks have changed. If they have changed all, the saved chunks arrive again, [up to a fifth of the download](stale-fast-relay-repeats-download.md). A trial of a relay that is no faster costs up to 10 s.

**What remains.** The slow sender is kept if the other relay lacks more than that, even if those blocks are small. A fix needs the sender's estimate of the difference to the other relay's heads.

**Tests.** `TestSlowSenderIsLeftForARelayWithMostOfTheBacklog`, `TestTrialOfARelayThatLacksPartOfTheTarget`, `TestRelayThatReachesTheTargetLateGetsItsTrial`, `TestKnownFaultSlowSenderWithManySmallBlocksIsKept`.
