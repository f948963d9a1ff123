# Open: a wiped tablet forgets a session that no relay has recorded

**Found by** a model tester.

**Symptom.** While the relay was down, a tablet read a new value from a second tablet. That one was switched off, and the first was wiped. When the relay returned, the wiped tablet served the older value.

**Cause.** Only the two tablets had the [contact row](../contact-rows.md) of that session.

## No running node can tell

In a second execution the two tablets never meet, and the second one stays off for good. After the wipe, every running node has the same bytes in both.
Storing more does not help, since the session reached only the wiped disk and the tablet that is off.

The wiped tablet must wait in the first execution, for as long as the other stays off. The same wait never ends in the second, where it must not wait for a tablet that it has never met.
Refusing each session that no relay has recorded would end the sync at a site without a relay.

[A disk image that first meets another relay](../row-faults.md#limits-that-no-rule-removes) likewise equals a killed node, which must serve offline.

**Tests.** `wiped_tablet_forgets_session_without_relay` is expected to fail. Its control keeps the disk, and passes.
