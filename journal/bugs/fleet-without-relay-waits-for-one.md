# An upgraded fleet without a relay waited for one

**Found by** a model tester of the core.

**Symptom.** In a fleet of tablets alone, with data of the first release, a tablet stayed `catching_up` for good and received no further write. 2bb644c converged.

**Cause.** The [wait for a relay's verdict](upgraded-tablets-show-false-conflicts.md) applied to every tablet with such data, since that release has recorded no relay in the store.

**Fix.** A tablet that knows no relay waits only while one of its seeds or learned addresses may be that of a relay. The first release has those.

**Other places.** None decides by the presence of such data whether the fleet has a relay.

**Cost.** A tablet of a fleet with relays shows the overwritten versions as conflicts, as in 2bb644c, if it has met no relay since the upgrade and has only addresses of tablets. A seed that has never answered may be a relay, so it keeps a tablet waiting until it answers or is removed.

**Tests.** `upgraded_fleet_without_relay_never_converges`. `upgrade_shows_false_conflicts_without_relay` covers the wait.
