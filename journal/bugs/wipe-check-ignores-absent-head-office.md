# The check before a wipe accepted a tablet while the head-office relay was down

**Found by** a model reviewer of that check.

**Symptom.** A dataset had one depot relay, and a head-office relay that was down. `--until-current` succeeded on the depot relay because a tablet had its writes. Its wipe ended their history, and the tablet had the only copy of the values.

**Cause.** The check counted the relays of the descriptor, which names no head-office relay. One counted only while it was connected.

**Fix.** If the descriptor has no other relay, a relay in the device table with write access is required too.

**Other places.** Leaving a dataset always needed a relay.

**Cost.** The check on a dataset's only depot relay waits while the head office is down.

**Tests.** `until_current_accepts_tablet_while_head_office_is_down`.
