# Tablets never redialled a relay that they had replaced

**Found by** a model tester of fleets.

**Symptom.** Two regions were apart for 45 s. The tablets' network healed and the relays' link did not. The fleet stayed split, and all 36 nodes reported `current`.

**Cause.** A tablet with two relays forgot the ones that it had lost. The case passed whenever some tablet had not yet found its replacement.

**Fix.** A tablet remembers each relay whose link was cut, or that it dropped for its silence, and dials those every 30 s. It keeps the new link until the tree
has reported on it, since the hello comes first. The existing rule for bridges then decides. Comparing with the source's member list was rejected: it is up to 15 minutes old.

**Cost.** One more handshake for each replaced relay. While that relay is down, its former tablets dial it twice a minute, for up to 7 days or until they restart.
The lost relays are not saved: a retired relay would be dialled for ever by tablets that restart more often than weekly.

**Tests.** `TestTabletRedialsAReplacedRelay`, `TestUploadOnlyTabletDoesNotRedialAReplacedRelay`, `cases/connections/split_fleet_never_redials_lost_relays.py`.
