# A fast clock hid a replaced member

**Found by** a model reviewer of the erasure tests.

**Symptom.** One of two concurrent patches came from a clock that was an hour ahead. `erasure_overdue` came an hour late.

**Cause.** The age of a replaced member was that of a version's time, which is its author's clock. Every other erasure counts from the local merge.

**Fix.** The scan returns the log position of the second version that was merged, and the boundaries of the erasure give its time.

**Other places.** Attachments and the log use only the node's own clock.

**Cost.** The report can be an eighth of the age later than before. An old patch that arrives late is no longer reported at once.

**Tests.** The case `fast_clock_hides_replaced_member`, `TestReplacedMemberIsOverdueUntilItIsErased`.
