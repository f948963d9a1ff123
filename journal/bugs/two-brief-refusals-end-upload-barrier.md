# Two brief refusals around a disconnection ended the wait for an upload

**Found by** the model that fixed [expired refusals](expired-refusal-ends-upload-barrier.md), as a limit of that fix. It was reproduced in a Go test, not on real processes.

**Symptom.** The holder of a wiped device's writes refused its state, left for 20 s, and refused once more. The device became ready without those writes.

**Cause.** The time between two refusals counted as the duration of the fault, although the holder was disconnected for all but a second of it.

**Fix.** The record of a block sums the intervals between refusals. One between two connections, also of different peers, adds at most 5 s of the necessary 10 s.
A holder that returns must therefore refuse again after the backoff of 15 s, or on a third connection.

| Rejected, without an implementation | Reason |
|---|---|
| Count only connected time | With a lost block and connections of 3 s, every recovery in the fleet would wait for five of them, and with shorter ones without a bound. |
| End the series after an absence of 15 s | A holder that always returns just after its interrupted upload has expired would be awaited for ever. |

**Limits.** Three brief faults on three connections, each within 60 s of the last, still count as a lasting one. No finite count separates those from a lost block.

**Cost.** If the holder of a lost block reconnects between its refusals, a recovery waits up to 15 s, or one connection, longer.

**Test.** `TestTwoBriefRefusalsDoNotEndAnUpload`.
