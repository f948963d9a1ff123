# The set-up of `damaged_table_discards_pruned_index` sometimes failed

**Found by** CI.

**Symptom.** "The relay has not pruned the write", in 4 of 60 runs.

**Cause.** The case. It killed the only tablet right after `wait=relay`, sometimes before the tablet had confirmed the relay's own first block.
A node [prunes nothing](../../docs/retention.md) from its oldest unconfirmed write.

**Fix.** The case waits until the relay's `unreplicated_blocks` is 0. It then reached its own assertion in 100 of 100 runs.
Its value is also constant now, since compression could hide a random one from `grep`.

**Wrong guesses.** That compression had hidden the value: it was in the log in all four failures. Then that the relay had missed its retention age: its status showed the unconfirmed block.
