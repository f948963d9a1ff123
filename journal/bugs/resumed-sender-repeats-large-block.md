# A stalled sender resumes, and repeats a large block

**Found by** a model tester of the transfer protocol, as a lead. Its `cases/transfers/large_block_arrives_twice_on_slow_link.py` passed all 18 runs without the fix, since the bytes of an incomplete frame count as progress.
`cases/transfers/stall_in_first_fragment_doubles_large_block.py` has a real stall at the same point.

**How it showed.** A tablet received 2.01 copies of a 1 MB value. In a Go test, so did a relay from two tablets.

**Cause.** The scheduler decided once, when the lease changed its owner, whether to close the replaced connection. It knows of no large block before the first fragment, and it considered only stalled relays.

**Fix.** It records the digest of each connection's large block. If two deliver the same, it closes the one that was preempted, or that is 32 KiB behind, unless the other has stalled. The case now has 1.03 copies.

**Failed attempt.** Comparing only with the lease's owner after a preemption. A tablet uploads its own write without the lease.

**Cost.** One reconnection, and the bytes that were in flight on it.

**Not fixed.** Each trial of another relay loses a part of a fragment and costs a handshake. For a value of 90 kB, the link carried 1.12 to 1.16 times its bytes at 2 kB/s, and 1.26 to 1.33 times at 1 kB/s.

**Test.** `TestResumedSenderDoesNotRepeatALargeBlock`.
