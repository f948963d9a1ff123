# The status counts a copy on a wiped peer (open)

**Found by** a model tester, together with [the same fault of `--until-current`](bug-until-current-approves-only-copy.md).

**Symptom.** A tablet with the only copy of 37 writes had `unreplicated_blocks` 0 in its status and in the fleet view, after it had been connected to the wiped relay for 10 s.

**Cause.** A confirmation names no peer, and only rises.

**No fix was built.** Two designs were examined in the code:

- Counting what no connected peer has. A tablet that reaches only a lagging relay would report writes that another relay holds, and peers send no count for a confirmed earlier writer.
- Saving each confirmation with its peer's name and epoch, and voiding it when that peer announces another epoch or is revoked. That looks right, but changes the outbox's format.
  Pruning, the second copies and the marks all rely on confirmations that never fall, so the reported count must be separate from theirs.

No design lets an offline tablet learn of a wipe.

**Test.** `cases/status_trusts_wiped_relay.py`, an expected failure.
