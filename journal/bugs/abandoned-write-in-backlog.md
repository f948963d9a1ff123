# A write that was abandoned during a pause overwrote a newer one

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** A client closed a timed-out `PUT` to a paused node, and sent a newer value on another connection. After the resume, 18 to 20 of 20 keys had the older value.

**Cause.** The fix of [the abandoned write](abandoned-write.md) checked the connection only after a wait of the handler. A request also waits in the kernel.

**Fix.** Every request other than a read checks its connection before its handler runs. The context of a write checks it again in each call of `Err`, which precedes each commit.

**Other places.** Deletes, patches, batches, imports, reverts and `PUT /v1/sync-mode` had the same fault. Windows still has no check.

**Cost.** A few system calls per write. A client that half-closes its connection always counts as disconnected; before, net/http canceled its request in a race.

**Tests.** `TestWriteAbandonedInListenBacklogIsNotSaved`, `cases/abandoned_writes/abandoned_put_on_paused_node_overwrites.py`.
