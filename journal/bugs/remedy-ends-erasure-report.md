# The remedy for a replaced member ended the report before the erasure

**Found by** a model reviewer of the erasure tests.

**Symptom.** After the patch `{}`, `erasure_overdue` was false while the member stayed in the files for another age.

**Cause.** The report looked only at live versions. A superseded one is erased once the write that superseded it has reached the age.

**Fix.** The node saves the deadline of the oldest replaced member. Once that member is superseded, it adds the length of the log, and keeps the deadline until the erasure has passed that position. So a write that precedes the deadline is covered too, with the usual margin.

**Rejected.** An immediate erasure would prune the whole history up to the remedy, which `--retention-age` promises to keep for reverts and feeds.

**Cost.** The warning lasts for one age after the remedy, and also appears if a write follows concurrent patches after more than the margin. One setting of about 25 B per deadline.

**Tests.** `TestReplacedMemberIsOverdueUntilItIsErased`.
