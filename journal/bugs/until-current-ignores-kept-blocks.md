# `status --until-current` passed on a device with the only copy of kept blocks

**Found by** a model tester of [the change that unstages kept blocks](kept-staged-blocks-delay-convergence.md), which caused it.

**How it showed.** A wiped tablet had staged its own writes without their ancestor, and `drop-staged` kept them. The relay was restored from an older backup.
The check before a wipe succeeded at once, and no status field showed the blocks.

**Cause.** The health saw only staged blocks, and the copy check asked only about merged heads.

**Fix.** The copy check also asks the peer about the own staged and unplaced blocks that a drop would keep. That covers abandoned staged blocks, with which it passed too.
The pass over the unplaced blocks counts them for `kept_blocks` and the health message. On a full disk it now runs, and only counts.

**Rejected without a trial.** A health other than `current`: an unplaced format 1 block may be merged, and would keep the warning for ever.
Asking about other devices' abandoned blocks: they are no fault, and would stop a rolling upgrade.

**Cost.** The wait reads the staged and unplaced packs once, and again if their count changes. `kept_blocks` is 0 after a start until the first pass ends. The wait does not rely on it.

**Test.** `cases/confirmations/until_current_ignores_kept_blocks.py`.
