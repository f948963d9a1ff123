# A holder of the fourth release restored no lost value

**Found by** a model tester, with the real binary. [Withholding the state](lost-versions-go-unrecorded.md) from that release caused it.

**Symptom.** The relay lacked the values and was `current`. The holder had them, and stayed `catching_up`.

**Cause.** A relay leaves a verification to its tablet, which asks for the reverse one only after its own. The relay refused that.

**Fix.** A node that refuses its state to that release, and whose digest differs, verifies with the peer itself, once for each pair of digests.

**Still open.** Under constant writes there are no digests, so the values return only in a quiet moment or after the holder's upgrade.

**Cost.** A scan on the relay, within the usual fifth of its time.

**Tests.** `fourth_release_restores_no_lost_value`.
