# A relay without peers kept a deleted attachment silently

**Found by** a model tester of the operator's tools.

**Symptom.** With `--retention-age`, a deleted photo stayed on a relay without a connected peer, and `erasure_overdue` stayed false.

**Cause.** Marking, removal and the deadline were one step, which a relay skipped unless it was current.

**Fix.** Every scan marks and sets the deadline. Only the removal needs a current relay. With `--retention-age`, the only relay of a dataset also removes while it lacks nothing but a peer:
one connected tablet would make it current without proving anything about the others.

**Other places.** Any other state that is not current, such as `lost_writes`, now reports the delay too.

**Cost.** A relay that returns after its retention removes at its first scan, where it had only begun to count.

**Tests.** `lone_relay_keeps_deleted_attachment_silently`, `TestRelayThatIsNotCurrentReportsAnOverdueErasure`.
