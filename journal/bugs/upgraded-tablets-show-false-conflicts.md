# Two upgraded tablets showed false conflicts without a relay

**Found by** a model tester of the upgrades.

**Symptom.** Both showed 100 overwritten values as conflicts, and reported `current`.

**Cause.** An undecided version merged once every peer had answered, although none had the history. 47eee03 had waited for a relay.

**Fix.** A tablet whose tree reaches no relay accepts only final verdicts and proofs, if it knows a relay or has data of the first release.

**Other places.** The first attempt waited only for a known relay, and the first release records none.

**Cost.** Such tablets do not converge until one reaches a relay, and ask again up to 15 s apart.

**Tests.** `upgrade_shows_false_conflicts_without_relay`, `upgrade_revives_versions_on_superset_tablet`.
