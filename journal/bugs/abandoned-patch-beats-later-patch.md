# A patch with a stale ticket displaces a later write

**Found by** a model tester of the clients.

**Symptom.** On a document that a patch had created, a delayed form won against an acknowledged later edit, and a delayed member entered an object that had since been replaced.

**Cause.** The guard applies if the patch replaces something that is new enough. These two replaced no entry, and the origin of such a document has the time 0.

**Fix.** That time is at least 1, so a ticket without a grace period guards every patch. With one, it also covers the entries against which a form competes, and the nested object that gets a new member.

**Cost.** A delayed patch that adds a member to a nested object is also refused after an edit of a sibling.

**Tests.** `cases/*/abandoned_patch_beats_later_patch.py`, `TestReplacedTimeCoversTheEditsThatAPatchAlters`.
