# Tickets for HTTP writes

**Problem.** A request that its client has abandoned can wait in a proxy or a listen backlog, and reach the node after a newer write. The guard of the third release began when the node
had read the body, and had a grace period of 1 s, so three known-fault tests lost the newer value. A node cannot tell such a request from a new one. Only the client knows when it started.

**Decision.** The client sends a ticket: the node's run, log position and time. The write is dated at the ticket, and is refused if it would supersede a version that was merged later.
A call in progress repeats the write with a new ticket, and an abandoned request cannot. The node keeps no record of tickets.

| Option | Result |
|---|---|
| Position and time, with the grace period of 1 s | It keeps two of the three faults: a newer write within that second, and one from a slow clock. |
| Position only, always | It is exact, but a client never succeeds on a key that changes in every round trip. |
| **Position only, and a grace period once a new ticket was refused** | Chosen. The client knows the period, so a canceled call waits for its end before it returns. That is at most 1 s. |
| A deadline in the request | It misses a cancellation before the deadline. |
| Idempotency keys | They do not order different writes. |

**No round trip per write.** Each response has the next ticket. Its older position only refuses more. My first plan also used its time, which is wrong: a write would be dated before its call,
and lose against an abandoned write on another node. So the client adds the ticket's age, counted from the sending of the previous request, and the node caps the sum at its clock.
That is late by at most one round trip, for which a canceled call also waits. A ticket is reused for 2 s, and only after a round trip of at most 250 ms.

**Tickets of another run** have the position 0, so they protect every version. Refusing them outright would never end behind a balancer that alternates between nodes. There, an overwrite takes three requests.

**Imports** cannot repeat their input. With the position alone, any old edit that replicates would stop them, so they also compare times, without a grace period. Dating each block at the start of the import was wrong: `revert --since` missed the rows of a pipe that had been opened earlier.
The node cannot tell a late sender from a delayed body, so the client now adds the ticket's age to the stream. An import without a ticket is dated at its commits, as before.
A version that merges after the ticket and is dated before it may be an old edit or a newer write from a slow clock, so the import keeps it as a conflict.
A row that is skipped as unchanged writes nothing, so the store [records its key in memory](bugs/skipped-row-loses-to-older-ticket.md).

**A revert** would undo what its author writes after the abandonment. It has the ticket of an import, and skips those keys.

**What stays.** The checks of the socket protect clients without tickets, such as curl: `TestWriteAbandonedInListenBacklogIsNotSaved` and `TestAbandonedImportWithUnsentBodyIsNotSaved` need them.
