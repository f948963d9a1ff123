# A tablet's check before a wipe took an unpinned file for two copies

**Found by** a model reviewer of that check.

**Symptom.** One of two relays was replaced, and was still fetching a photo. `--until-current` succeeded on the tablet that had it in its cache. After that wipe, the loss of the other relay lost the photo.

**Cause.** A relay unpins a file once a second relay has it, and the check counted that as the second copy. It is a saved confirmation, which outlasts the second relay's disk.

**Fix.** Two connected relays must answer, or one asks the others, with the query of [wipe-check-stalls-on-one-relay-link.md](wipe-check-stalls-on-one-relay-link.md).

**Other places.** Leaving a dataset uses the same check.

**Not fixed.** A relay of the fourth release asks no other, so its unpinned copy still counts twice.

**Cost.** For a tablet with one connection, its relay repeats each query to another relay. A paused one can delay the check by 15 s.

**Tests.** `until_current_trusts_unpinned_copy`.
