# Moving one order deletes another

**Found by** a model tester who used the product as an operator.

**Symptom.** The documented move of `orders/1` also forwarded the tombstone of `orders/17`, which deleted that order in the destination.

**Cause.** A forwarder could select only a prefix.

**Fix.** `--key K` selects a key and those under `K/`. An option alone would leave the released recipe harmful, so a prefix is refused if it is itself a key and also selects a key that is not below it.

**Other places.** The prefix of a revert selects longer keys too, but it touches only one device's writes and has a dry run.

**Cost.** A prefix such as `north`, beside the keys `north` and `north-2`, now needs two commands.

**Tests.** `cases/datasets/move_of_order_deletes_other_moved_order.py`, `TestForwardOfAKeySelectsOnlyTheKeysBelowIt`.
