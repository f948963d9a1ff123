# WaitUntilReady timed out on a ready node

**Found by.** A model tester of the clients.

**Symptom.** `WaitUntilReady(0)` of the mobile library failed in half of the calls on a ready node.

**Cause.** One `select` had both the ready channel and the expired context, and chose at random.

**Fix.** The state is tested first, as in the other waits.

**Cost.** None.

**Tests.** `TestWaitUntilReadySucceedsOnAReadyNodeAfterItsContextHasEnded`, `cases/readiness/wait_until_ready_times_out_when_ready.py`.
