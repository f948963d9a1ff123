# One more block kept a slow snapshot sender

**Found by** a model tester of the [fix for restored senders](restored-sender-discards-download.md), which had caused it.

**Symptom.** A tablet had 1.5 of 8.3 MB after 90 s, although a fast relay was connected. It had converged in 13 s before (`one_more_block_keeps_slow_sender`).

**Cause.** The fast relay had one block fewer than the slow one's target, so `preferTargetHolder` undid the choice of `ReviewSender`, which tries each peer only once.

**Fix.** The peer that `ReviewSender` has chosen is kept, also across its reconnects, if it lacks at most 256 blocks of the target.

**Failed attempt.** Keeping it at any distance. A model tester showed that the trial of a stale relay then repeated the whole download (`stale_relay_trial_repeats_download`).

**Tests.** `TestSlowSenderIsLeftForARelayBehindItsTarget`, `TestRelayFarBehindTheTargetGetsNoTrial`.

**Cost.** A slow sender that is over 256 blocks ahead of every other relay was kept. [A later fix](lagging-relay-keeps-slow-sender.md) narrows that.
