# A mistyped condition or a dry run in an operation was ignored

**Found by** a model tester, as a lead that a Go test confirmed.

**Symptom.** An operation with `ifasbent` or `dry_run` overwrote the value.

**Cause.** In lower case, only a condition with a correct start was recognized. `dry_run` was refused only at the top of a batch.

**Fix.** A field that starts with `if` and has nearly the letters of a condition gets 400, as does a `dry_run` other than false.

**Other places.** `"wait": "relay"` in an operation was ignored too. Refusing every name that starts with `if` would refuse records with `iface` or `ifname`.

**Cost.** None.

**Tests.** `TestMisplacedOrMistypedOperationFieldIsRefused`.
