# The purge of a retired relay stopped a new tablet

**Found by** a model reviewer of the checks of [unproven purges](recovering-node-takes-unsigned-purge.md) and of [those of revoked relays](revoked-relay-signs-purges.md), which together had caused it.

**Symptom.** The relay that had signed the last purge was replaced and revoked. A new tablet at a site without an uplink then refused its gateway's state, and stayed `joining`.

**Cause.** The gateway named the replacement, so the tablet waited for that relay to vouch for the purge. No absent relay may stop a new device.

**Fix.** For a joining tablet that has never served data, only a connected relay counts, once it has tried its seeds. It has no value that a purge could remove.

**Other places.** The same wait followed a change of CA, and the unsigned purges of the third release. A wiped tablet waits for every relay anyway.

**Cost.** A modified tablet can again give a new tablet any purge while that reaches no relay. The relays do not take it from there.

A ready tablet had [a later fix](retired-relay-stops-returning-tablet.md).

**Tests.** The case `retired_relay_stops_new_tablet`.
