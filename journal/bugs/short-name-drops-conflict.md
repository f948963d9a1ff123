# A short name removed a clone's conflict for good

**Found by** an earlier fix whose commit was lost, and reproduced from its subject.

**Symptom.** A conflict whose hash shared 2 bytes with a superseded version of its key vanished from a tablet, and then from the relays.

**Cause.** A short name and a count removed the version against any peer, and the merge then stored its full name, which spreads.

**Fix.** The merge stores no full name. Local short names do not count against a sender that has merged all local holes, and a peer's only count beside a version that the holder lacks.

**Other places.** A rebuild had used the full name to skip a value that outlasts its entry, so it now reads the short names. Requiring an unshared version in layers too would leave a conflict behind a carrier, so layers keep the rule.

**Cost.** None. The tablet still lacks such a conflict until its next verification.

**Tests.** `TestVerificationRestoresAConflictThatAShortNameMatches`, `TestShortNameOfAPeerRemovesNoConflictBesideASharedVersion`, `TestShortNameDoesNotBecomeAFullName`. They inject the collision.
